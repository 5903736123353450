package resolver

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// GetPeerPermits returns the permits that the envelopes of the task's submitter share.
func (t *Task) GetPeerPermits() *semaphore.Weighted { return t.getPermits().peers }

// AttemptFetchFromHolders exports attemptFetchFromHolders.
func (t *Task) AttemptFetchFromHolders(ctx context.Context) bool {
	return t.attemptFetchFromHolders(ctx)
}
