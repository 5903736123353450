package monitor

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// epochCheckInterval separates the requests for the next epoch while there is no alert.
const epochCheckInterval = 30 * time.Second

// epochState relates the policy in use to the one that the user has configured.
type epochState struct {
	configuredPolicy *receipt.Policy
	// sourceDigest is the SHA-256 of the configured policy from which the one in use was
	// derived, possibly in an earlier run. It is nil if that is unknown.
	sourceDigest []byte
	// unlistedChange leads from the saved policy to a configured one of a later epoch, or is nil.
	unlistedChange *MembershipChange
	// policyErr is why the policy in use could not be derived from configuredPolicy, which is
	// next tried at policyRetryAt.
	policyErr     error
	policyRetryAt time.Time
	// nextEpochErr is why the policy in use could not be extended to an epoch that has begun.
	nextEpochErr error
	confirmation epochConfirmation
	// copiedPolicy is the one that this run last wrote to policyFileName.
	copiedPolicy   *receipt.Policy
	epochCheckedAt time.Time
	emitMembership func(*MembershipChange) error
}

// epochConfirmation is the result of asking the parties whether the epoch in use has ended.
type epochConfirmation struct {
	// size is a tree size up to which it has not.
	size uint64
	// err is the error of the last attempt, which ended at endedAt.
	err     error
	endedAt time.Time
}

func newEpochState(configured *receipt.Policy, emitMembership func(*MembershipChange) error) epochState {
	return epochState{configuredPolicy: configured, sourceDigest: computePolicyDigest(configured), emitMembership: emitMembership}
}

func computePolicyDigest(policy *receipt.Policy) []byte {
	digest := sha256.Sum256(policy.Text)
	return digest[:]
}

// restorePolicy uses a saved policy of a later epoch than the configured one, so that
// a restart never makes the monitor trust a retired key again.
func (m *Monitor) restorePolicy(text, sourceDigest []byte) error {
	saved, err := receipt.ParsePolicy(text)
	switch {
	case err != nil:
		return err
	case !saved.Log.PublicKey.Equal(m.policy.Log.PublicKey):
		return errors.New("its policy has another log key")
	case saved.Epoch < m.policy.Epoch:
		m.unlistedChange, m.isDirty = DescribeMembershipChange(saved, m.policy), true
		return nil
	case saved.Epoch == m.policy.Epoch:
		return nil
	}
	m.sourceDigest = sourceDigest
	return m.switchPolicy(saved)
}

// followEpochs switches to the latest epoch that the parties prove. Parties that do not
// answer are no error, since the pass reports them.
func (m *Monitor) followEpochs(ctx context.Context) (hasNewEpoch bool, err error) {
	if m.emitMembership == nil {
		return false, nil
	}
	m.epochCheckedAt = time.Now()
	if !bytes.Equal(m.sourceDigest, computePolicyDigest(m.configuredPolicy)) && time.Now().After(m.policyRetryAt) {
		m.policyErr, m.policyRetryAt = m.deriveConfiguredPolicy(ctx), time.Now().Add(epochCheckInterval)
	}
	for {
		previous := m.policy
		next, err := m.client.FetchNextPolicy(ctx)
		m.nextEpochErr = nil
		if errors.Is(err, logclient.ErrUnusableEpoch) {
			m.nextEpochErr = err
		}
		if errors.Is(err, logclient.ErrConflictingEpochs) {
			return hasNewEpoch, err
		} else if next == nil {
			return hasNewEpoch, nil
		}
		// An epoch that was not emitted must not be saved, or no later run would list it.
		if err := m.emitMembership(DescribeMembershipChange(previous, next)); err != nil {
			return hasNewEpoch, err
		}
		if err := m.switchPolicy(next); err != nil {
			return hasNewEpoch, err
		}
		hasNewEpoch = true
	}
}

// pollInConfirmedEpoch calls poll, and makes sure once in each epochCheckInterval that no proxy
// withholds the proof of an epoch. It calls poll again if it switches to another epoch.
func (m *Monitor) pollInConfirmedEpoch(ctx context.Context, poll func(context.Context) *pass) (*pass, error) {
	current := poll(ctx)
	// Without a quorum or a usable proof, the report has an alert already.
	if m.emitMembership == nil || m.accepted == nil || m.nextEpochErr != nil || !current.hasQuorum() || time.Since(m.confirmation.endedAt) < epochCheckInterval {
		return current, nil //nolint:nilerr // The report has nextEpochErr.
	}
	for start := time.Now(); ; {
		isLastAttempt := m.confirmation.err != nil || time.Since(start) > logclient.EpochProofTimeout
		checkedSize, err := m.client.CheckEpoch(ctx, m.accepted.Checkpoint, m.confirmation.size)
		m.confirmation.size = checkedSize
		if err == nil || isLastAttempt || wait.SleepFor(ctx, logclient.EpochProofRetryDelay) != nil {
			m.confirmation.err, m.confirmation.endedAt = err, time.Now()
			return current, nil //nolint:nilerr // The report has confirmation.err.
		}
		hasNewEpoch, err := m.followEpochs(ctx)
		if hasNewEpoch {
			current = poll(ctx)
		}
		if err != nil {
			return current, err
		}
	}
}

// deriveConfiguredPolicy replaces a saved policy with the configured one, which the user
// may have edited, after extending that to the same epoch.
func (m *Monitor) deriveConfiguredPolicy(ctx context.Context) error {
	var currentURLs []string
	for _, witness := range m.policy.Witnesses {
		if witness.URL != "" {
			currentURLs = append(currentURLs, witness.URL)
		}
	}
	derived := m.configuredPolicy
	for derived.Epoch < m.policy.Epoch {
		client, err := m.client.WithPolicy(derived, currentURLs...)
		if err != nil {
			return err
		}
		next, err := client.FetchNextPolicy(ctx)
		if next == nil {
			return errors.Join(fmt.Errorf("no party has proven epoch %d under it; if you have edited it, make that edit in a copy of %s and use the copy", derived.Epoch+1, policyFileName), err)
		}
		derived = next
	}
	for _, saved := range m.policy.Witnesses {
		for _, witness := range derived.Witnesses {
			if witness.Key.Name == saved.Key.Name && !witness.Key.PublicKey.Equal(saved.Key.PublicKey) {
				return fmt.Errorf("the two have different keys of %s: %w", witness.Name, logclient.ErrConflictingEpochs)
			}
		}
	}
	if err := m.switchPolicy(derived); err != nil {
		return err
	}
	m.sourceDigest = computePolicyDigest(m.configuredPolicy)
	return nil
}

// switchPolicy determines again who has signed the checkpoints that the monitor holds.
// It drops none, whatever policy makes of their signatures.
func (m *Monitor) switchPolicy(policy *receipt.Policy) error {
	client, err := m.client.WithPolicy(policy)
	if err != nil {
		return err
	}
	m.keepLateAnswers()
	m.setClient(client)
	m.isDirty, m.confirmation = true, epochConfirmation{}
	for i, fork := range m.forks {
		if verdict, err := fork.Evidence.Verify(policy); err == nil {
			m.forks[i].Verdict, m.forks[i].policy = verdict, policy
		}
	}
	for i, item := range m.unconfirmed {
		checkpoint, err := policy.InspectCheckpoint(item.checkpoint.Note)
		if err != nil {
			return err
		}
		m.unconfirmed[i] = m.newUnconfirmedCheckpoint(item.source, checkpoint, item.receivedAt)
	}
	if m.accepted != nil {
		m.accepted, err = logclient.OpenSavedCheckpoint(policy, m.accepted.Note)
	}
	return err
}
