package submit

import (
	"context"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// ErrDecisionUnknown means that too few replicas gave the same answer to CheckUndecided.
var ErrDecisionUnknown = errors.New("too few replicas gave the same answer")

// CheckUndecided returns nil once five parties know no decision of proposal. It returns
// governance.ErrNeedsQuorum after a rejection that five approvals overrule. It sends no
// approvals, so it cannot cause a decision.
func CheckUndecided(ctx context.Context, membership *protocol.Membership, proposal *governance.Proposal) error {
	identity, err := epochs.NewAnonymousIdentity()
	if err != nil {
		return err
	}
	source := &envelopeSource{body: governance.MarshalBody(proposal, nil), isQuery: true}
	for {
		follower, epochCtx := epochs.NewFollower(ctx, identity, membership)
		answers, stopPolling := startPolling(epochCtx, follower.Identity, membership, source)
		err := waitForQueryResult(epochCtx, answers)
		stopPolling()
		membership = follower.Stop()
		if !errors.Is(err, ErrDecisionUnknown) || !epochs.HasEnded(epochCtx) {
			return err
		}
	}
}

func waitForQueryResult(ctx context.Context, answers <-chan answer) error {
	supporters := map[decision]protocol.PartySet{}
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrDecisionUnknown, context.Cause(ctx))
		case answer := <-answers:
			// A query has no approvals, so no honest party judges its operations.
			if answer.err != nil || answer.decision.needsRules {
				continue
			}
			supporters[answer.decision] = supporters[answer.decision].With(answer.party)
			switch supporterCount := supporters[answer.decision].Count(); {
			case answer.decision.isUndecided:
				// Three such answers could be those of two faulty parties and one that lags.
				if supporterCount >= protocol.Quorum {
					return nil
				}
			case supporterCount < protocol.WeakQuorum:
			case answer.decision.isApplied:
				return fmt.Errorf("it was applied before, at log entry %d", answer.decision.index)
			case answer.decision.detail == governance.ErrNeedsQuorum.Error():
				return governance.ErrNeedsQuorum
			default:
				return fmt.Errorf("it was rejected earlier, which is final: %w", &RejectedError{Detail: answer.decision.detail})
			}
		}
	}
}
