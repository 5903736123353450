package loadgen

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// CheckTarget returns an error unless target can reach a quorum. It logs
// nothing, and leaves the target's connections open for the run.
func CheckTarget(ctx context.Context, target Target) error {
	_, err := target.GetReceipt(ctx, rand.Text())
	if problem := client.AsError(err); problem != nil && problem.Code != client.CodeNotFound {
		return fmt.Errorf("target is not ready: %w", err)
	}
	return nil
}

// ListKeyIDs returns the IDs of those of the first maxCount keys that are not frozen. One party's word suffices,
// since the requests of a wrong key are refused. Hundreds of generators can so start together.
func ListKeyIDs(ctx context.Context, policy *receipt.Policy, maxCount int) (keyIDs []string, err error) {
	log, err := logclient.New(policy, logclient.Options{RateLimitTimeout: time.Minute})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	keys, err := log.ListUnverifiedKeys(ctx, maxCount)
	if err != nil {
		return nil, fmt.Errorf("list keys: %w", err)
	}
	for _, key := range keys {
		if !key.Frozen {
			keyIDs = append(keyIDs, key.KeyID)
		}
	}
	return keyIDs, nil
}
