package logclient

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/receipt"
)

// NewFollowingVerifier returns a verifier that asks the parties for later epochs before it rejects a checkpoint.
func NewFollowingVerifier(ctx context.Context, policy *receipt.Policy) *receipt.Verifier {
	return receipt.NewUpdatingVerifier(policy, newPolicyUpdater(policy, func(current *receipt.Policy) *receipt.Policy {
		latest, _ := FetchLatestPolicy(ctx, current, Options{}) // The verifier then reports the checkpoint.
		return latest
	}))
}

// newPolicyUpdater serializes the calls of fetchLatest. After one that finds no later epoch, it makes
// none for as long as that one took, so that the receipts of a batch do not each wait for a timeout.
func newPolicyUpdater(latest *receipt.Policy, fetchLatest func(*receipt.Policy) *receipt.Policy) func(*receipt.Policy) *receipt.Policy {
	var mutex sync.Mutex
	var nextFetchAt time.Time
	return func(current *receipt.Policy) *receipt.Policy {
		mutex.Lock()
		defer mutex.Unlock()
		if start := time.Now(); latest.Epoch == current.Epoch && !start.Before(nextFetchAt) {
			if latest = fetchLatest(current); latest.Epoch == current.Epoch {
				nextFetchAt = time.Now().Add(time.Since(start))
			}
		}
		return latest
	}
}
