// Package keycheck asks a cluster whether a secret is current, pending or retired.
package keycheck

import (
	"context"
	"errors"
	"time"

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
	secrets, err := fetchCurrentSecrets(ctx, policy)
	if err != nil {
		return "", "", errors.Join(err, epochsErr)
	}
	state, explanation = secrets.Classify(publicKeys)
	return state, explanation, nil
}

func fetchCurrentSecrets(ctx context.Context, policy *receipt.Policy) (governance.Secrets, error) {
	current, err := logclient.FetchCurrentState(ctx, policy, time.Now().Add(-logclient.ClockTolerance), logclient.Options{})
	if err != nil {
		return nil, err
	}
	log, err := logclient.New(current.Policy, logclient.Options{})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	state, err := log.FetchPublicState(ctx, current.Checkpoint.Checkpoint)
	if err != nil {
		return nil, err
	}
	return state.Secrets, nil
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
