package submit

import (
	"context"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/verify/logclient"
)

// HasVoid reports whether proposal voids payouts.
func HasVoid(proposal *governance.Proposal) bool {
	return slices.ContainsFunc(proposal.Operations, func(o governance.Operation) bool { return o.Kind == governance.KindVoidPayouts })
}

// WaitUntilBinding returns once every reader that starts later, and whose clock is right,
// must learn of the entry at index. A reader accepts a checkpoint that is up to
// logclient.ClockTolerance old, so that much time must pass after five parties have cosigned it.
func WaitUntilBinding(ctx context.Context, known *protocol.Membership, index uint64) error {
	if err := WaitForPublication(ctx, known, index); err != nil {
		return err
	}
	return wait.SleepFor(ctx, logclient.ClockTolerance)
}

// WaitForPublication returns once a party's public log has a checkpoint that covers index.
func WaitForPublication(ctx context.Context, known *protocol.Membership, index uint64) error {
	return pollLatestMembership(ctx, known, fmt.Sprintf("a published checkpoint that covers entry %d", index), func(latest *protocol.Membership) (bool, error) {
		return isCosigned(ctx, latest, index)
	})
}

func isCosigned(ctx context.Context, membership *protocol.Membership, index uint64) (bool, error) {
	policy, err := cosign.BuildCosignerPolicy(membership)
	if err != nil {
		return false, err
	}
	client, err := logclient.New(policy, logclient.Options{})
	if err != nil {
		return false, err
	}
	defer client.Close()
	// The policy lacks the log key, so every answer has an error.
	for _, answer := range client.FetchCheckpoints(ctx) {
		if checkpoint := answer.Value; checkpoint != nil && checkpoint.Size > index && policy.IsQuorum(checkpoint.Cosigners) {
			return true, nil
		}
	}
	return false, nil
}

// WaitForMove waits for the proof of the epoch that an applied move starts, so that the
// operator's next command finds the new addresses. It returns at once for any other proposal.
func WaitForMove(ctx context.Context, known *protocol.Membership, proposal *governance.Proposal) error {
	successors, err := proposal.ListSuccessors(known)
	if err != nil || len(successors) == 0 || !successors[0].HasSameKeys(successors[0].Previous) {
		return err
	}
	return pollLatestMembership(ctx, known, "the proof of the move", func(latest *protocol.Membership) (bool, error) {
		return latest.Epoch >= successors[0].Epoch, nil
	})
}

func pollLatestMembership(ctx context.Context, known *protocol.Membership, goal string, isReached func(*protocol.Membership) (bool, error)) error {
	for {
		latest, err := epochs.FetchLatest(ctx, known)
		if err != nil {
			return fmt.Errorf("the proposal took effect, but waiting for %s failed: %w", goal, err)
		}
		if isDone, err := isReached(latest); isDone || err != nil {
			return err
		}
		_ = wait.SleepFor(ctx, retryDelay) // FetchLatest reports the end of ctx.
	}
}
