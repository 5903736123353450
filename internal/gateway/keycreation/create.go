// Package keycreation creates any number of derived keys through a gateway or the SDK.
package keycreation

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

// The calls in progress have as many keys as one call may have, so they delay other requests no more than that.
const (
	batchSize    = 2500
	maxOpenCalls = client.MaxBatchSize / batchSize
)

// Creator is a *client.Client or a *gatewayclient.Client.
type Creator interface {
	CreateKeys(ctx context.Context, keyIDs []string) ([]client.KeyResult, error)
}

// Options describes a run.
type Options struct {
	Creator Creator
	// Verifier, unless nil, checks the proof of each key.
	Verifier *receipt.Verifier
	// RetryTimeout bounds the time for which one call is repeated.
	RetryTimeout time.Duration
}

type batchOutcome struct {
	keyIDs  []string
	results []client.KeyResult
	err     error
}

// Run passes the key or the refusal of each ID of list to visit, in order. After an error, any
// other key may exist or not, and a second run completes the first.
func Run(ctx context.Context, options Options, list *List, visit func(keyID string, result client.KeyResult) error) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// One more call is open while the loop below waits for it.
	outcomes := make(chan chan batchOutcome, maxOpenCalls-1)
	workers.Go(func() {
		defer close(outcomes)
		for keyIDs := range list.iterateBatches(batchSize) {
			done := make(chan batchOutcome, 1)
			select {
			case outcomes <- done:
			case <-ctx.Done():
				return
			}
			workers.Go(func() {
				results, err := options.createBatch(ctx, keyIDs)
				done <- batchOutcome{keyIDs, results, err}
			})
		}
	})
	for done := range outcomes {
		outcome := <-done
		if outcome.err != nil {
			return outcome.err
		}
		for position, result := range outcome.results {
			if err := visit(outcome.keyIDs[position], result); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

// isTemporary includes unknown_key, which a creation gets only while its namespace lacks its root.
func isTemporary(problem *client.Error) bool {
	return problem.IsRetryable() || problem.Code == client.CodeUnknownKey
}

// createBatch repeats the call for the keys whose results are temporary. A busy cluster takes only the first
// keys of a call, so the timeout starts again with each answer.
func (o *Options) createBatch(ctx context.Context, keyIDs []string) ([]client.KeyResult, error) {
	backoff := wait.Backoff{Min: 100 * time.Millisecond, Max: 4 * time.Second}
	results, openIndexes := make([]client.KeyResult, len(keyIDs)), make([]int, len(keyIDs))
	for index := range openIndexes {
		openIndexes[index] = index
	}
	for openIDs, deadline := keyIDs, time.Now().Add(o.RetryTimeout); ; {
		answers, err := o.Creator.CreateKeys(ctx, openIDs)
		if err == nil {
			sentIndexes := openIndexes
			openIDs, openIndexes = nil, nil
			for i, index := range sentIndexes {
				results[index] = answers[i]
				if answers[i].Err != nil && isTemporary(answers[i].Err) {
					err, openIDs, openIndexes = answers[i].Err, append(openIDs, keyIDs[index]), append(openIndexes, index)
				}
			}
			if len(openIndexes) < len(sentIndexes) {
				deadline = time.Now().Add(o.RetryTimeout)
			}
		}
		if err == nil {
			return results, o.verifyKeys(results)
		}
		if !isTemporary(client.AsError(err)) || time.Now().After(deadline) || wait.SleepFor(ctx, max(backoff.NextDelay(), gatewayclient.GetRetryAfter(err))) != nil {
			return nil, fmt.Errorf("create the %d keys from %q on: %w", len(keyIDs), keyIDs[0], err)
		}
	}
}

func (o *Options) verifyKeys(results []client.KeyResult) error {
	for _, result := range results {
		if o.Verifier == nil || result.Key == nil {
			continue
		}
		if err := o.Verifier.VerifyKey(result.Key); err != nil {
			return fmt.Errorf("the proof of key %q is invalid: %w", result.Key.KeyID, err)
		}
	}
	return nil
}
