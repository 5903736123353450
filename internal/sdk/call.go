package sdk

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// signingAllowance is the part of Config.CallTimeout that a call cannot spend waiting
// for admission, so that a call that is sent has the time to finish.
const signingAllowance = 2 * time.Second

// A call is the requests that one caller waits for.
type call struct {
	// ctx is the caller's.
	ctx       context.Context
	kind      protocol.EnvelopeKind
	arrivedAt time.Time
	load      load
	// envelopes divides the items. The items of a call that has one may share it with
	// those of other calls.
	envelopes [][]item
	// done is closed when the call is refused, or when openCount falls to 0.
	done chan struct{}

	// The dispatcher owns the next two fields. element is nil unless the call waits for admission.
	element *list.Element
	verdict verdict

	mutex sync.Mutex // guards the fields below
	// isSent is set before the first envelope is encoded.
	isSent  bool
	refusal error
	// results is nil once the call is refused or its caller has left.
	results   []Result
	openCount int
}

// An item is one request of a call. It owns its message, because the caller can
// return while the item is in flight.
type item struct {
	Request
	call *call
	// position is the index of the request's result.
	position int
	// load is what admission reserved. A lookup gets its key and message later.
	load load
	// hasOmittedApprovals is set by removeUselessApprovals.
	hasOmittedApprovals bool
}

// RunCall gets requests ordered in envelopes of kind, and returns their results in
// the same order. Requests with the same ID take effect in that order. An error means
// that the call sent nothing. RunCall does not retain requests.
func (e *Engine) RunCall(ctx context.Context, kind protocol.EnvelopeKind, requests []Request) ([]Result, error) {
	if ctx.Err() != nil {
		return nil, &ContextError{context.Cause(ctx)}
	}
	arrivedAt := time.Now()
	timeout := time.NewTimer(e.config.CallTimeout)
	defer timeout.Stop()
	results, positions := make([]Result, len(requests)), make([]int, len(requests))
	for i := range positions {
		positions[i] = i
	}
	groupByRequestID(requests, positions)
	for isFirst := true; len(positions) > 0; isFirst = false {
		var envelopes [][]int
		envelopes, positions = splitPositions(requests, positions, computeTargetLoad(e.dispatcher.cluster.Load().grant))
		c := &call{ctx: ctx, kind: kind, arrivedAt: arrivedAt, done: make(chan struct{}), results: results}
		c.copyRequests(requests, envelopes, e.messages.estimateResponseSize(kind))
		isSent, err := e.waitForCall(c, timeout.C)
		if !isSent && isFirst {
			return nil, err
		}
		if err == nil && len(positions) > 0 {
			// A deferred request could overtake one whose outcome is unknown.
			err = findUnknownOutcome(results)
		}
		if err != nil {
			fillResults(results, err)
			break
		}
	}
	return results, nil
}

// copyRequests makes items of the requests at the positions of each of envelopes.
// responseSize is the number of bytes that each is charged for its response.
func (c *call) copyRequests(requests []Request, envelopes [][]int, responseSize int) {
	c.envelopes = make([][]item, len(envelopes))
	for k, positions := range envelopes {
		messageSize := 0
		for _, position := range positions {
			messageSize += len(requests[position].Message)
		}
		items, messages := make([]item, len(positions)), make([]byte, 0, messageSize)
		for i, position := range positions {
			offset := len(messages)
			messages = append(messages, requests[position].Message...)
			items[i] = item{Request: requests[position], call: c, position: position, load: requests[position].getLoad()}
			items[i].Message, items[i].load.responseByteCount = slices.Clip(messages[offset:]), responseSize
			c.load = c.load.addLoad(items[i].load)
		}
		c.envelopes[k] = items
	}
	c.openCount = c.load.requestCount
}

// waitForCall returns a nil error if each item of c has its result. Afterwards no item
// writes to the results.
func (e *Engine) waitForCall(c *call, timeout <-chan time.Time) (isSent bool, err error) {
	e.dispatcher.addCall(c)
	// A dispatcher that has ended does not see c.
	if err = context.Cause(e.ctx); err == nil {
		select {
		case <-c.done:
		case <-c.ctx.Done():
			err = &ContextError{context.Cause(c.ctx)}
		case <-timeout:
			err = e.describeTimeout()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusal != nil || c.openCount == 0 {
		return c.isSent, c.refusal
	}
	c.results = nil
	if c.isSent {
		e.submissions.hasAbandonedCall.Store(true)
	} else {
		e.dispatcher.withdrawn.pushCall(c)
	}
	return c.isSent, err
}

// refuseCall ends a call that has sent nothing.
func (c *call) refuseCall(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results != nil {
		c.results, c.refusal = nil, cause
		close(c.done)
	}
}

// markSent reports whether the caller still waits, and so whether an item may be sent.
func (c *call) markSent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isAwaited := c.results != nil && c.ctx.Err() == nil
	c.isSent = c.isSent || isAwaited
	return isAwaited
}

// hasLeft reports whether the caller has returned without all results.
func (c *call) hasLeft() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.results == nil
}

func (i *item) deliverResult(result Result) {
	c := i.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results == nil {
		return
	}
	c.results[i.position] = i.checkOmittedApprovals(result)
	c.openCount--
	if c.openCount == 0 {
		close(c.done)
	}
}

// fillResults gives the requests that have no result an unknown outcome.
func fillResults(results []Result, cause error) {
	for i, result := range results {
		if result.Receipt == nil && result.Key == nil && result.Err == nil {
			results[i].Err = cause
		}
	}
}

// findUnknownOutcome returns the first error that leaves an outcome unknown, if any.
func findUnknownOutcome(results []Result) error {
	for _, result := range results {
		if _, isRefusal := errors.AsType[*RefusalError](result.Err); result.Err != nil && !isRefusal {
			return result.Err
		}
	}
	return nil
}

func (e *Engine) describeTimeout() error {
	err := fmt.Errorf("no verified answer within %s", e.config.CallTimeout)
	if quorumErr := e.findOutageCause(); quorumErr != nil {
		return fmt.Errorf("%w: %w", err, quorumErr)
	}
	if failure := e.submissions.lastFailure.Load(); failure != nil && time.Since(failure.receivedAt) < e.config.CallTimeout {
		return fmt.Errorf("%w (last failure: %s)", err, failure.description)
	}
	return err
}
