package governance

import (
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// The expected value comes from the checks that the state machine applies to a request.
func TestKeyAccessAgreesWithTheVerdictOnTheSmallestPayout(t *testing.T) {
	limitKey := func(limit Limit) Operation { return SetLimits("", []string{"a"}, limit) }
	limitSubmitter := func(limit Limit) Operation { return SetLimits("s", nil, limit) }
	restrictions := []Operation{
		FreezeKeys([]string{"a"}), WithdrawKeys("s", []string{"a"}),
		limitKey(limitTo("EUR", 5)), limitKey(limitTo("USD", 0)),
		limitSubmitter(limitTo("USD", 5)), limitSubmitter(limitTo("EUR", 5)), limitSubmitter(Limit{receipt.Currency{'G', 'B', 'P'}, 5, 0}),
		RevokeSubmitter("s"),
	}
	for selection := range 1 << len(restrictions) {
		state := NewState(cluster.Genesis)
		applyAt(t, state, startTime, setUp...)
		number := assert.RequireValue(state.ActivateKey("a", [32]byte{}, 0))
		for index, restriction := range restrictions {
			if selection&(1<<index) != 0 {
				now := startTime.Add(time.Duration(index+1) * time.Second)
				proposal := proposeAt(now, restriction)
				approved := assert.RequireValue(VerifyApprovals(cluster.Genesis, proposal.Bytes, collectApprovals(proposal, protocol.Quorum)))
				assert.RequireNoError(t, state.Apply(uint64(now.UnixMilli()), approved))
			}
		}
		access, submitter := state.DescribeKeyAccess(number), state.GetSubmitter("s")
		refusal := state.AuthorizeEntry(receipt.TypeRequest, submitter, number, []byte("id"))
		expected := false
		for _, code := range []string{"EUR", "USD", "GBP"} {
			amount := receipt.Amount{Currency: receipt.Currency([]byte(code)), MinorUnits: 1}
			expected = expected || refusal == nil && state.ChargeAmount(startTimeMS, submitter, number, amount, RequestApprovals{}) == nil
		}
		if canPay := len(access.Submitters) == 1 && access.Submitters[0].CanPay; canPay != expected {
			t.Errorf("restrictions %08b give %+v, expected CanPay to be %t", selection, access, expected)
		}
	}
}

func TestListingSeparatesFrozenKeys(t *testing.T) {
	state := NewState(cluster.Genesis)
	applyAt(t, state, startTime, setUp...)
	applyAt(t, state, startTime, FreezeKeys([]string{"a"}))
	const expected = "Frozen keys, which sign no new request\n   keys        a\n\n" +
		"Keys with no spending limits, which only their submitters' limits restrict\n   keys        b\n"
	if text := state.BuildListing().String(); !strings.HasSuffix(text, expected) {
		t.Errorf("listing is %q, expected it to end with %q", text, expected)
	}
}
