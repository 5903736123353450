package payout

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// batch is consecutive rows that go to the signer in one call.
type batch struct {
	rows []spooledRow
	// results has one element for each row, and is final once done is closed. An
	// element without receipt or error means that the outcome is unknown.
	results []client.Result
	done    chan struct{}
}

// signRows repeats the call for the rows without a definitive result. An error means
// that the run must stop.
func (b *batch) signRows(ctx context.Context, options *Options) error {
	deadline := time.Now().Add(options.RetryTimeout)
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := b.signPendingRows(ctx, options)
		if !isRetryable(err) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no answer after retrying for %s: %w", options.RetryTimeout, err)
		}
		_ = wait.SleepFor(ctx, delay/2+rand.N(delay/2))
	}
	return context.Cause(ctx)
}

func isRetryable(err error) bool {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return false
	}
	typed, isTyped := errors.AsType[*client.Error](err)
	return isTyped && typed.IsRetryable()
}

// signPendingRows makes one call. It returns nil if every row then has a receipt
// or a refusal.
func (b *batch) signPendingRows(ctx context.Context, options *Options) error {
	var positions []int
	var requests []client.Request
	for position, result := range b.results {
		if result == (client.Result{}) {
			positions, requests = append(positions, position), append(requests, b.rows[position].Request)
		}
	}
	results, err := options.Signer.SignBatch(ctx, requests)
	if err != nil {
		return err
	}
	for i, position := range positions {
		result := results[i]
		if result.Err != nil && result.Err.IsRetryable() {
			err = result.Err
			continue
		}
		if result.Err == nil {
			if err := checkReceipt(result.Receipt, &b.rows[position], options.Verifier); err != nil {
				return fmt.Errorf("receipt for line %d is invalid: %w", b.rows[position].line, err)
			}
		}
		b.results[position] = result
	}
	return err
}

func checkReceipt(r *receipt.Receipt, row *spooledRow, verifier *receipt.Verifier) error {
	if r.RequestID != row.RequestID || !row.hasContent(r.KeyID, r.Message) {
		return errors.New("it has another request_id, key_id or message than the row")
	}
	if verifier == nil {
		return nil
	}
	return verifier.Verify(r)
}
