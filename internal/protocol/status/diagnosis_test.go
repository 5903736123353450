package status

import (
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

func TestDiagnoseNamesPartyAndCause(t *testing.T) {
	for cause, injectFault := range map[Cause]func(*Observation){
		CauseUnreachable: func(o *Observation) { *o = Observation{} },
		CauseDuplicated:  func(o *Observation) { o.IsDuplicated = true },
		CauseClockSkew:   func(o *Observation) { o.ClockOffset += 8 * time.Second },
		CauseFutureBlock: func(o *Observation) { o.BlockTimeLead = time.Hour },
		CauseRecovering:  func(o *Observation) { o.IsReady = false },
		CauseNoSigner:    func(o *Observation) { o.SignerCount = 0 },
		CausePartitioned: func(o *Observation) { o.ReachableParties = protocol.NewPartySet(1, 2, 3) },
		CauseStalled:     func(o *Observation) { o.IsStalled = true },
	} {
		var observations Observations
		for i := range observations {
			// The observer's own clock error must not matter.
			observations[i] = Observation{IsReachable: true, IsReady: true, SignerCount: 1, ClockOffset: time.Hour, ReachableParties: protocol.AllParties}
		}
		var expected Diagnosis
		for party := protocol.PartyID(1); party <= 3; party++ {
			injectFault(&observations[party-1])
			expected = append(expected, Problem{Party: party, Cause: cause})
			if cause == CauseClockSkew {
				expected[party-1].ClockOffsetMS = 8000
			}
			if cause == CauseFutureBlock {
				expected[party-1].ClockOffsetMS = time.Hour.Milliseconds()
			}
			// A party that stalls for lack of a quorum is not a cause.
			observations[6].IsStalled = party == 3 && cause != CauseStalled
			if actual := observations.Diagnose(); !slices.Equal(actual, expected) || actual.CanSign() != (party < 3) {
				t.Errorf("diagnosis is %q with CanSign %t, expected %q", actual, actual.CanSign(), expected)
			}
		}
	}
}

func TestTwoFaultyPartiesCannotChangeMergedDiagnosis(t *testing.T) {
	failing := Diagnosis{{Party: 1, Cause: CauseNoSigner}, {Party: 2, Cause: CauseDuplicated}, {Party: 3, Cause: CauseNoSigner}}
	for _, pair := range [][2]Diagnosis{{failing, nil}, {nil, failing}} {
		honest, faulty := pair[0], pair[1]
		if merged := MergeDiagnoses([]Diagnosis{faulty, faulty, honest, honest, honest}); !slices.Equal(merged, honest) {
			t.Errorf("merged diagnosis is %q, expected %q", merged, honest)
		}
	}
	if MergeDiagnoses(nil).CountHealthy() != 0 {
		t.Error("a party is healthy without any diagnosis")
	}
}
