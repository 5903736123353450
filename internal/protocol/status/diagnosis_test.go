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

func TestAtMostTwoJoinersCount(t *testing.T) {
	for _, test := range []struct {
		joiners, unreachable, expectedJoining protocol.PartySet
		canSign                               bool
	}{
		{protocol.NewPartySet(2, 4), 0, 0, true},
		{protocol.NewPartySet(2, 4), protocol.NewPartySet(1, 7), 0, true},
		{protocol.NewPartySet(2, 4, 6), 0, protocol.NewPartySet(6), true},
		{protocol.NewPartySet(2, 4, 6), protocol.NewPartySet(1), protocol.NewPartySet(6), true},
		// Three parties answer the four joiners, so five parties still sign.
		{protocol.NewPartySet(1, 2, 4, 6), 0, protocol.NewPartySet(4, 6), true},
		{protocol.NewPartySet(2, 4, 6), protocol.NewPartySet(1, 7), protocol.NewPartySet(2, 4, 6), false},
	} {
		var observations Observations
		for _, party := range (protocol.AllParties &^ test.unreachable).ListMembers() {
			observations[party-1] = Observation{IsReachable: true, IsReady: true, SignerCount: 1, ReachableParties: protocol.AllParties &^ test.unreachable}
			if test.joiners.Contains(party) {
				observations[party-1].UnindexedSize = 1000
			}
		}
		diagnosis := observations.Diagnose()
		joining := selectParties(func(party protocol.PartyID) bool { return diagnosis.FindProblem(party).Cause == CauseJoining })
		if joining != test.expectedJoining || diagnosis.CanSign() != test.canSign {
			t.Errorf("with the joiners %s and the unreachable %s, the diagnosis is %q", test.joiners, test.unreachable, diagnosis)
		}
	}
}
