// Package keycheck asks a cluster whether a secret is current, pending or retired.
package keycheck

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// ClassifyKeys returns the state of the secret with publicKeys, which is empty if the log does not mention them.
// latest is the last proven membership, or nil to read it from the public log.
func ClassifyKeys(ctx context.Context, policy *receipt.Policy, latest *protocol.Membership, publicKeys [][]byte) (state governance.KeyState, explanation string, err error) {
	state, explanation, epochsErr := classifyByEpochs(ctx, policy, latest, publicKeys)
	if state != "" {
		return state, explanation, nil
	}
	if state, explanation, err = classifyByLog(ctx, policy, publicKeys); err != nil {
		return "", "", errors.Join(err, epochsErr)
	}
	return state, explanation, nil
}

func classifyByLog(ctx context.Context, policy *receipt.Policy, publicKeys [][]byte) (state governance.KeyState, explanation string, err error) {
	current, err := logclient.FetchCurrentState(ctx, policy, time.Now().Add(-logclient.ClockTolerance), logclient.Options{})
	if err != nil {
		return "", "", err
	}
	log, err := logclient.New(current.Policy, logclient.Options{})
	if err != nil {
		return "", "", err
	}
	defer log.Close()
	public, err := log.FetchPublicState(ctx, current.Checkpoint.Checkpoint)
	if err != nil {
		return "", "", err
	}
	state, explanation = public.Secrets.Classify(publicKeys)
	if state != governance.KeyRetired || public.RulesVersion != protocol.BlockVersion5 {
		return state, explanation, nil
	}
	// The list must stay that of the release, with whose parties it is compared, and calls every former approver retired.
	full, err := log.FetchGovernanceState(ctx, current.Checkpoint.Checkpoint, protocol.Digest{})
	if err != nil {
		return "", "", err
	}
	if slices.ContainsFunc(publicKeys, func(key []byte) bool { return full.CanHeldProposalInstall(approval.PublicKey(key)) }) {
		return "", "", errors.New("the secret is that of a former approver, whom a proposal that five operators approved earlier can install again; " +
			"keep it until `custody governance propose remove-approver` has taken effect for it")
	}
	return state, explanation, nil
}

// classifyByEpochs returns the state of a party's secret if the epoch proofs decide it. That needs no
// quorum that signs, which a rotation with one more party down regains only after this answer.
func classifyByEpochs(ctx context.Context, policy *receipt.Policy, latest *protocol.Membership, publicKeys [][]byte) (state governance.KeyState, explanation string, err error) {
	if latest == nil {
		if latest, err = logclient.FetchMembershipHistory(ctx, policy, logclient.Options{}); err != nil {
			return "", "", err
		}
	}
	if state, explanation = governance.NewState(latest).ClassifyKeys(publicKeys); state != governance.KeyCurrent {
		return state, explanation, nil // A retired key never returns.
	}
	if latest.Parties[0].Address != "" {
		latest, err = epochs.ConfirmLatest(ctx, latest, 0)
	} else {
		err = logclient.ConfirmEpoch(ctx, policy, logclient.Options{}) // The log lacks the addresses of epoch 0.
	}
	if err != nil {
		return "", "", err
	}
	state, explanation = governance.NewState(latest).ClassifyKeys(publicKeys)
	return state, explanation, nil
}
