package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
)

// ProveRequestID returns the request or cancellation entry that owns requestID, in any spelling and
// at any index. Otherwise it returns a quorum of parties that have signed that the tree of the given
// size has none. A party that is behind, fails or only answers 404 is not among them.
func (c *Client) ProveRequestID(ctx context.Context, requestID string, size uint64) (owner *ProvenEntry, absentAt receipt.WitnessSet, err error) {
	// Under load, an entry is published a moment after the parties have it.
	for start := time.Now(); ; {
		if owner, absentAt, err = c.pollOwners(ctx, requestID, size); err == nil || time.Since(start) > c.timeout || wait.SleepFor(ctx, c.timeout/20) != nil {
			return owner, absentAt, err
		}
	}
}

func (c *Client) pollOwners(ctx context.Context, requestID string, size uint64) (owner *ProvenEntry, absentAt receipt.WitnessSet, err error) {
	answers := fetchFromAll(ctx, c, func(ctx context.Context, source *party) (*ProvenEntry, error) {
		return c.fetchOwnerOrAbsence(ctx, source, requestID, size)
	})
	var failures []error
	for witness, answer := range answers {
		switch {
		case answer.Err != nil:
			failures = append(failures, fmt.Errorf("%s: %w", c.policy.Witnesses[witness].Name, answer.Err))
		case answer.Value == nil:
			absentAt = absentAt.With(witness)
		case owner == nil || string(receipt.ParseRequestID(answer.Value.Entry)) == requestID:
			// Before block version 5, each spelling of a UUID could get its own entry.
			owner = answer.Value
		}
	}
	switch {
	case owner != nil:
		return owner, 0, nil
	case c.hasIntersectingQuorum(absentAt):
		return nil, absentAt, nil
	}
	return nil, 0, fmt.Errorf("no party proved an entry for request_id %q, and only %d signed that they lack one, which is not a quorum:\n%w",
		requestID, absentAt.Count(), errors.Join(failures...))
}

// fetchOwnerOrAbsence is fetchOwner, but returns nil without an error if source has signed that the tree of the given size lacks requestID.
func (c *Client) fetchOwnerOrAbsence(ctx context.Context, source *party, requestID string, size uint64) (*ProvenEntry, error) {
	owner, err := c.fetchOwner(ctx, source, requestID)
	if !errors.Is(err, ErrNotFound) {
		return owner, err
	}
	absence, err := fetchWhenPublished[cosign.Absence](ctx, c, source, fmt.Sprintf("/absence/%d/%s", size, escapeID(requestID)))
	if err == nil && !absence.IsSignedBy(c.policy.Witnesses[source.witness].Key.PublicKey, c.policy.Log.Name, size, requestID) {
		err = fmt.Errorf("%w: the statement of absence lacks the party's signature", ErrInvalid)
	}
	return nil, err
}
