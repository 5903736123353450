package history

import (
	"context"
	"sync"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/receipt"
)

// fetchInterval separates the calls of RunFetcher.
const fetchInterval = 100 * time.Millisecond

// Client is a loadgen.Target that records every call. It is for the calls
// outside the load, which RecordOutcome does not see.
type Client struct {
	checker *Checker
	target  loadgen.Target
}

// NewClient returns a Client that calls target.
func (c *Checker) NewClient(target loadgen.Target) *Client { return &Client{c, target} }

// Sign implements loadgen.Target.
func (c *Client) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	sentAt := time.Now()
	signed, err := c.target.Sign(ctx, request)
	c.checker.RecordCall(Call{request, false, sentAt, time.Now(), client.Result{Receipt: signed, Err: client.AsError(err)}})
	return signed, err
}

// SignBatch implements loadgen.Target.
func (c *Client) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	sentAt := time.Now()
	results, err := c.target.SignBatch(ctx, requests)
	completedAt := time.Now()
	for index, request := range requests {
		result := client.Result{Err: client.AsError(err)}
		if index < len(results) {
			result = results[index]
		}
		c.checker.RecordCall(Call{request, false, sentAt, completedAt, result})
	}
	return results, err
}

// GetReceipt implements loadgen.Target.
func (c *Client) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	sentAt := time.Now()
	signed, err := c.target.GetReceipt(ctx, requestID)
	c.checker.RecordCall(Call{client.Request{RequestID: requestID}, true, sentAt, time.Now(), client.Result{Receipt: signed, Err: client.AsError(err)}})
	return signed, err
}

// RunFetcher fetches the receipt of the last acknowledged request, repeatedly,
// until ctx ends. That request is the likeliest to get a false not_found.
func (c *Client) RunFetcher(ctx context.Context) {
	for sleepFor(ctx, fetchInterval) {
		c.checker.mutex.Lock()
		requestID := c.checker.lastAcknowledgedID
		c.checker.mutex.Unlock()
		if requestID != "" {
			_, _ = c.GetReceipt(ctx, requestID) // The checker has the outcome.
		}
	}
}

// StartObservers runs RunFetcher and the checker's RunMonitors until ctx ends or stop is called.
func (c *Client) StartObservers(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var observers sync.WaitGroup
	observers.Go(func() { c.checker.RunMonitors(ctx) })
	observers.Go(func() { c.RunFetcher(ctx) })
	return func() {
		cancel()
		observers.Wait()
	}
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
