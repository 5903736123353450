package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// Canceller is implemented by the SDK and by the gateway's client.
type Canceller interface {
	Cancel(ctx context.Context, requestID, keyID string) (client.CancelResult, error)
}

// CancelRequest calls target and records the call.
func (c *Checker) CancelRequest(ctx context.Context, target Canceller, requestID, keyID string) (client.CancelResult, error) {
	call := Call{Request: client.Request{RequestID: requestID}, IsFetch: true, SentAt: time.Now()}
	result, err := target.Cancel(ctx, requestID, keyID)
	call.CompletedAt, call.Result = time.Now(), client.Result{Receipt: result.Receipt, Err: client.AsError(err)}
	c.recordCancellation(call, result.Cancellation)
	return result, err
}

// recordCancellation checks an answer without a cancellation like that of a fetch.
func (c *Checker) recordCancellation(call Call, cancellation *receipt.Cancellation) {
	requestID := call.Request.RequestID
	if cancellation != nil || call.Result.Err != nil && call.Result.Err.Code == client.CodeUnavailable {
		c.mutex.Lock()
		c.sentCancellations[c.hashID(requestID)] = true
		c.mutex.Unlock()
	}
	if cancellation == nil {
		c.RecordCall(call)
		return
	}
	c.enqueueCheck(func() {
		if err := c.verifyCancellation(call, cancellation); err != nil {
			c.addViolation(InvalidReceipt, "cancellation of %q at index %d: %v", requestID, cancellation.Proof.Index, err)
			return
		}
		c.addCount(Cancellations, 1)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addAcknowledgedEntry(requestID, cancellation.Proof.Index,
			acknowledgement{entry: c.hashEntry(cancellation.Entry), sentAt: never, acknowledgedAt: c.convertTime(call.CompletedAt)})
	})
}

func (c *Checker) verifyCancellation(call Call, cancellation *receipt.Cancellation) error {
	requestID, err := parseCancellationEntry(cancellation.Entry)
	switch {
	case err != nil:
		return err
	case call.Result != client.Result{}:
		return errors.New("the answer also has a receipt or an error")
	case requestID != call.Request.RequestID || requestID != cancellation.RequestID:
		return fmt.Errorf("entry has request %q, the cancellation %q", requestID, cancellation.RequestID)
	}
	return c.verifyInclusion(cancellation.Entry, cancellation.Proof)
}

func (s *logScan) checkCancellation(index uint64, data []byte) {
	requestID, err := parseCancellationEntry(data)
	if err != nil {
		s.addViolation(InvalidEntry, "index %d: %v", index, err)
		return
	}
	id := s.checkUniqueID(requestID, index)
	s.cancelled[id] = true
	if index >= s.config.FirstIndex && !s.sentCancellations[id] {
		s.addViolation(UnsentRequest, "index %d cancels request %q, but no client sent a cancellation that was not refused", index, requestID)
	}
}
