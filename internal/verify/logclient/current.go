package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// ClockTolerance is how far the clocks of honest parties may trail the caller's.
const ClockTolerance = protocol.MaxClockSkew

// CurrentState is the governance state that the cluster has at some time.
type CurrentState struct {
	// Policy is that of the current epoch, proven from the caller's.
	Policy *receipt.Policy
	// Checkpoint has five recent cosignatures of that epoch. It covers every entry that
	// had a receipt or a published checkpoint when FetchCurrentState was called.
	Checkpoint *receipt.SignedCheckpoint
	// PartyTime is a time that an honest party's clock reached during the call. No cache
	// can make it older, so it shows whether the local clock is slow.
	PartyTime time.Time
	// Voids includes those of all proposals under Checkpoint.
	Voids governance.Voids
	// RulesVersion is the active block version.
	RulesVersion uint8
}

// FetchCurrentState returns a state that includes every proposal that was in a
// published checkpoint before the call. No cache, proxy, pair of parties or wrong
// clock can hide one; they can only cause an error.
//
// Five parties sign a random challenge with the size of their tree, and any five share an
// honest party with the cosigners of each earlier checkpoint. The state's checkpoint is at
// least that large, and five parties have cosigned it at or after notBefore. Three
// parties, of which one is honest, sign the voids that they know at that size.
//
// It tries for three times options.Timeout. With an error, the state has only the
// last proven Policy.
func FetchCurrentState(ctx context.Context, policy *receipt.Policy, notBefore time.Time, options Options) (*CurrentState, error) {
	state := &CurrentState{Policy: policy}
	for start := time.Now(); ; {
		var err error
		if state.Policy, err = FetchLatestPolicy(ctx, state.Policy, options); err != nil {
			return state, err
		}
		client, err := New(state.Policy, options)
		if err != nil {
			return state, err
		}
		current, err := client.fetchStateOfEpoch(ctx, notBefore)
		client.Close()
		if err == nil {
			return current, nil
		}
		if time.Since(start) > roundCount*client.timeout || wait.SleepFor(ctx, client.timeout/20) != nil {
			return state, err
		}
	}
}

// fetchStateOfEpoch fails if the epoch of the client's policy has ended.
func (c *Client) fetchStateOfEpoch(ctx context.Context, notBefore time.Time) (*CurrentState, error) {
	checkpoint, partyTime, err := c.fetchCurrentCheckpoint(ctx, notBefore)
	if err != nil {
		return nil, err
	}
	summary, err := c.fetchSummary(ctx, checkpoint.Checkpoint)
	if err != nil {
		return nil, fmt.Errorf("read the proposals of the log: %w", err)
	}
	// The members of an epoch keep cosigning its last tree until they hold the next one's proof.
	if summary.Epoch != c.policy.Epoch {
		return nil, fmt.Errorf("the log is in epoch %d, but the parties have proven only epoch %d", summary.Epoch, c.policy.Epoch)
	}
	return &CurrentState{Policy: c.policy, Checkpoint: checkpoint, PartyTime: partyTime, Voids: summary.Voids, RulesVersion: summary.RulesVersion}, nil
}

// fetchCurrentCheckpoint returns a recent checkpoint that is at least as large as the trees
// of a quorum were after the call began, and the time that the parties stated.
func (c *Client) fetchCurrentCheckpoint(ctx context.Context, notBefore time.Time) (*receipt.SignedCheckpoint, time.Time, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	challenge, poller := c.sendChallenge(ctx), c.NewPoller()
	// Under load, a tree is published a moment after the parties have it.
	for start := time.Now(); ; {
		if err := challenge.waitForQuorum(); err != nil {
			return nil, time.Time{}, err
		}
		checkpoint, err := c.selectRecentCheckpoint(poller.PollParties(ctx), notBefore)
		if err != nil {
			return nil, time.Time{}, err
		}
		covered := challenge.findPartiesUpTo(checkpoint.Size)
		if c.hasIntersectingQuorum(covered) {
			return checkpoint, challenge.getPartyTime(), nil
		}
		if time.Since(start) > c.timeout || wait.SleepFor(ctx, publicationDelay) != nil {
			return nil, time.Time{}, fmt.Errorf("the largest served checkpoint has size %d, but only %v have confirmed that the log is no larger; check for a cache in front of /checkpoint",
				checkpoint.Size, c.policy.ListNames(covered))
		}
	}
}

// selectRecentCheckpoint returns the largest checkpoint that a quorum of the policy's
// epoch has cosigned at or after notBefore.
func (c *Client) selectRecentCheckpoint(answers []Answer[*receipt.SignedCheckpoint], notBefore time.Time) (largest *receipt.SignedCheckpoint, err error) {
	var failures []error
	for witness, answer := range answers {
		if answer.Err == nil {
			answer.Err = c.checkRecent(answer.Value, notBefore)
		}
		if answer.Err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.policy.Witnesses[witness].Name, answer.Err))
		} else if largest == nil || answer.Value.Size > largest.Size {
			largest = answer.Value
		}
	}
	if largest == nil {
		return nil, fmt.Errorf("no party has a checkpoint that a quorum cosigned after %s; check the local clock and the cluster's status:\n%w",
			notBefore.UTC().Format(time.RFC3339), errors.Join(failures...))
	}
	return largest, nil
}

func (c *Client) checkRecent(checkpoint *receipt.SignedCheckpoint, notBefore time.Time) error {
	if checkpoint.Size <= c.policy.SwitchSize {
		return fmt.Errorf("checkpoint has size %d, but epoch %d began at size %d", checkpoint.Size, c.policy.Epoch, c.policy.SwitchSize)
	}
	var recent receipt.WitnessSet
	for _, cosignature := range checkpoint.Cosignatures {
		if !time.Unix(int64(cosignature.Timestamp), 0).Before(notBefore) {
			recent = recent.With(cosignature.Witness)
		}
	}
	if !c.hasIntersectingQuorum(recent) {
		return fmt.Errorf("checkpoint has recent cosignatures only of %v", c.policy.ListNames(recent))
	}
	return nil
}

// hasIntersectingQuorum reports whether parties satisfy the policy, and share an honest
// party with the cosigners of every checkpoint even if the policy asks for fewer.
func (c *Client) hasIntersectingQuorum(parties receipt.WitnessSet) bool {
	return parties.Count() >= protocol.Quorum && c.policy.IsQuorum(parties)
}
