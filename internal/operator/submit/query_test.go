package submit_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
)

var undecided = &wire.Outcome{Refusals: []*wire.Refusal{{Code: wire.Refusal_CODE_INVALID_REQUEST}}}

func queryMocks(ctx context.Context, t *testing.T, answer func(party protocol.PartyID, attempt int32) *wire.Outcome) error {
	genesis, proposal, _ := startMocks(t, func(party protocol.PartyID, attempt int32, data []byte) *wire.Outcome {
		envelope, err := protocol.ParseEnvelope(data)
		if err != nil {
			t.Error(err)
		} else if _, approvalCount, err := governance.HashProposalOfBody(envelope.Body); err != nil || approvalCount != 0 {
			t.Errorf("the query has %d approvals and the error %v, expected neither", approvalCount, err)
		}
		return answer(party, attempt)
	}, func(genesis *protocol.Membership) *protocol.Membership { return genesis })
	return submit.CheckUndecided(ctx, genesis, proposal)
}

func TestLaggingAndFaultyPartiesHideNoDecision(t *testing.T) {
	for expected, outcome := range map[string]*wire.Outcome{"no such key": rejected, "at log entry 42": applied} {
		err := queryMocks(t.Context(), t, func(party protocol.PartyID, attempt int32) *wire.Outcome {
			switch {
			case party <= protocol.MaxFaulty, party <= 4 && attempt <= 2:
				return undecided
			case party <= protocol.Quorum:
				return outcome
			}
			return nil
		})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestTwoFalseRejectionsDoNotAnswerAQuery(t *testing.T) {
	err := queryMocks(t.Context(), t, func(party protocol.PartyID, attempt int32) *wire.Outcome {
		switch {
		case party <= protocol.MaxFaulty:
			return rejected
		case attempt > 2:
			return undecided
		}
		return nil
	})
	if err != nil {
		t.Errorf("error is %v, expected none", err)
	}
}

func TestDecisionIsUnknownWithFourAnswers(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := queryMocks(ctx, t, func(party protocol.PartyID, attempt int32) *wire.Outcome {
		if attempt == 4 {
			cancel()
		}
		if party < protocol.Quorum {
			return undecided
		}
		return nil
	})
	if !errors.Is(err, submit.ErrDecisionUnknown) {
		t.Errorf("error is %v, expected %v", err, submit.ErrDecisionUnknown)
	}
}
