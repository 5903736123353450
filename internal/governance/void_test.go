package governance

import (
	"reflect"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func newVersion3State(t *testing.T) *State {
	state := NewState(cluster.Genesis)
	assert.RequireNoError(t, state.StartRules(protocol.BlockVersion3))
	return state
}

func TestVoidOnlyGrows(t *testing.T) {
	state := newVersion3State(t)
	applyAt(t, state, startTime, setUp...)
	if quorum := proposeAt(startTime, VoidPayouts("s", startTime)).GetQuorum(); quorum != 3 {
		t.Errorf("quorum is %d, expected 3", quorum)
	}
	assert.CheckErrorText(t, state.Apply(startTimeMS, approveAt(startTime, VoidPayouts("s", startTime.Add(time.Second)))), "expected a time up to")
	for _, step := range []struct{ age, expectedAge time.Duration }{{time.Minute, time.Minute}, {time.Hour, time.Hour}, {time.Second, time.Hour}} {
		applyAt(t, state, startTime, VoidPayouts("s", startTime.Add(-step.age)))
		var builder cryptobyte.Builder
		state.MarshalRules(&builder)
		state = restoreState(state)
		if !state.ReadRules(new(cryptobyte.String(builder.BytesOrPanic()))) {
			t.Fatal("the snapshot of the rules is unreadable")
		}
		sinceMS, voids := uint64(startTime.Add(-step.expectedAge).UnixMilli()), state.ListVoids()
		isVoid := func(submitterID string, timestampMS uint64) bool {
			return voids.FindVoid(&receipt.RequestEntry{SubmitterID: []byte(submitterID), TimestampMS: timestampMS}) != nil
		}
		if !state.GetSubmitter("s").Revoked || !isVoid("s", sinceMS) || isVoid("s", sinceMS-1) || isVoid("t", sinceMS) {
			t.Fatalf("after a void of age %s, the voids are %+v, expected a revoked submitter and since_ms %d", step.age, voids, sinceMS)
		}
	}
}

func TestReplacementCarriesOverRestrictions(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		state := newVersion3State(t)
		applyAt(t, state, startTime, setUp...)
		applyAt(t, state, startTime, SetPrefix("s", "eu-"),
			SetLimits("s", nil, Limit{receipt.Currency{'E', 'U', 'R'}, 10, 100}), SetLimits("s", nil, Limit{receipt.Currency{'U', 'S', 'D'}, 0, Unlimited}))
		expected := state.BuildListing().Submitters[0]
		expected.ID, expected.PublicKey = "t", derivePublicKey("t")
		if isRevoked {
			applyAt(t, state, startTime, VoidPayouts("s", startTime))
		}
		applyAt(t, state, startTime, assert.RequireValue(state.BuildReplacement("s", "t", expected.PublicKey))...)
		if submitters := state.BuildListing().Submitters; !submitters[0].Revoked || !reflect.DeepEqual(submitters[1], expected) {
			t.Errorf("submitters are %+v, expected a revoked one and %+v", submitters, expected)
		}
	}
}
