package submit_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
)

var rulesNotActive = &wire.Outcome{Refusals: []*wire.Refusal{{
	Code: wire.Refusal_CODE_INVALID_REQUEST, Cause: wire.Refusal_CAUSE_RULES_NOT_ACTIVE, Detail: "needs block version 5",
}}}

func TestProposalThatNeedsInactiveRulesIsRefusedAndNotRejected(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := submitToMocks(ctx, t, 3, func(protocol.PartyID, int32) *wire.Outcome { return rulesNotActive })
	if !errors.Is(err, submit.ErrRulesNotActive) {
		t.Errorf("the error is %v, expected ErrRulesNotActive", err)
	}
}

func TestActivationIsSentAgainAfterABlockOfEarlierRulesHasSpentItsEnvelope(t *testing.T) {
	t.Parallel()
	var spent string
	var first sync.Once
	genesis, proposal, approvals := startMocksFor(t, governance.ActivateRules(protocol.MaxBlockVersion, 0), func(_ protocol.PartyID, _ int32, envelope []byte) *wire.Outcome {
		first.Do(func() { spent = string(envelope) })
		if string(envelope) == spent {
			return rulesNotActive
		}
		return applied
	}, func(genesis *protocol.Membership) *protocol.Membership { return genesis })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := submit.Submit(ctx, genesis, proposal, approvals); err != nil {
		t.Error(err)
	}
}
