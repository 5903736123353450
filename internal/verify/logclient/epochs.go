package logclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
)

// ErrConflictingEpochs means that two valid proofs name different successors of one
// epoch. Its retired keys have then been misused.
var ErrConflictingEpochs = errors.New("parties prove different memberships; get a current policy from a source that you trust")

// FetchNextPolicy asks every party for the proof of the next epoch, and returns the
// policy of that epoch, or nil if there is none. It fails if no party answers.
func (c *Client) FetchNextPolicy(ctx context.Context) (next *receipt.Policy, err error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) (*receipt.Policy, error) {
		body, err := c.fetchPath(ctx, source, fmt.Sprintf("/epochs/%d", c.policy.Epoch+1), epochs.MaxProofSize)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		var proof epochs.Proof
		if err := json.Unmarshal(body, &proof); err != nil {
			return nil, markInvalid(err)
		}
		policy, err := epochs.ExtendPolicy(c.policy, proof)
		return policy, markInvalid(err)
	})
	var failures []error
	for _, answer := range answers {
		switch {
		case answer.Err != nil:
			failures = append(failures, answer.Err)
		case answer.Value == nil:
		case next != nil && string(next.Text) != string(answer.Value.Text):
			return nil, fmt.Errorf("epoch %d: %w", next.Epoch, ErrConflictingEpochs)
		default:
			next = answer.Value
		}
	}
	if len(failures) == len(answers) {
		return nil, fmt.Errorf("no party of epoch %d answered:\n%w", c.policy.Epoch, errors.Join(failures...))
	}
	return next, nil
}

// FetchLatestPolicy follows the epochs from policy. With an error it returns the last proven policy.
func FetchLatestPolicy(ctx context.Context, policy *receipt.Policy, options Options) (*receipt.Policy, error) {
	for {
		client, err := New(policy, options)
		if err != nil {
			return policy, err
		}
		next, err := client.FetchNextPolicy(ctx)
		if client.Close(); next == nil {
			return policy, err
		}
		policy = next
	}
}
