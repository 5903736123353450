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

// getShortWait returns how long one request may wait for an archive or a root while it delays the
// results of others. It is a second with the usual timeout.
func (e *Engine) getShortWait() time.Duration { return e.config.CallTimeout / 9 }

// A call is the requests that one caller waits for.
type call struct {
	// ctx is the caller's.
	ctx       context.Context
	kind      protocol.EnvelopeKind
	arrivedAt time.Time
	// A large call admits no further part after sendDeadline.
	sendDeadline time.Time
	load         load
	// onArchiveWait is nil unless ctx comes from WithPrerequisite.
	onArchiveWait func()
	// done is closed when the call is refused, or when openCount falls to 0.
	done chan struct{}

	// The dispatcher owns the next five fields. element is nil unless the call waits for admission.
	element *list.Element
	verdict verdict
	// items holds those that are not admitted yet, and envelopes the admitted ones until a batcher has them.
	// The items of a call that is not large may share their envelope with those of other calls.
	items     []item
	envelopes [][]item
	// admittedLoad is that of the admitted parts of a large call.
	admittedLoad load

	mutex sync.Mutex // guards the fields below
	// isSent is set before the first envelope is encoded.
	isSent  bool
	refusal error
	// results is nil once the call is refused or its caller has left. A request has ErrNotSent until it is sent.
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
	// continuesGroup means that the call's previous item has the same request ID.
	continuesGroup bool
	// hasOmittedApprovals is set by removeUselessApprovals.
	hasOmittedApprovals bool
}

// RunCall gets requests ordered in envelopes of kind, and returns their results in
// the same order. Requests with the same ID take effect in that order. An error means
// that the call sent nothing. A call that sent only some requests gives the others ErrNotSent. RunCall does not retain requests.
func (e *Engine) RunCall(ctx context.Context, kind protocol.EnvelopeKind, requests []Request) ([]Result, error) {
	if ctx.Err() != nil {
		return nil, &ContextError{context.Cause(ctx)}
	}
	arrivedAt := time.Now()
	timeout := time.NewTimer(e.config.CallTimeout)
	defer timeout.Stop()
	results, positions := make([]Result, len(requests)), make([]int, len(requests))
	for i := range positions {
		positions[i], results[i].Err = i, ErrNotSent
	}
	groupByRequestID(requests, positions)
	for isFirst := true; len(positions) > 0; isFirst = false {
		var kept []int
		kept, positions = deferPositions(requests, positions)
		c := &call{ctx: ctx, kind: kind, arrivedAt: arrivedAt, sendDeadline: e.computeSendDeadline(ctx, arrivedAt), done: make(chan struct{}), results: results}
		c.onArchiveWait = GetArchiveWaitCallback(ctx)
		c.copyRequests(requests, kept, e.getMessageBudget(c.getClass()).estimateResponseSize(kind))
		isSent, err := e.waitForCall(c, timeout.C)
		if !isSent && isFirst {
			return nil, err
		}
		if err != nil {
			fillResults(results, err)
			break
		}
		// A deferred request could overtake one that is undecided.
		if len(positions) > 0 && slices.ContainsFunc(kept, func(position int) bool { return !results[position].isDecided() }) {
			break
		}
	}
	return results, nil
}

// computeSendDeadline leaves signingAllowance for the last part of a call, or the same fraction of an earlier deadline of ctx.
func (e *Engine) computeSendDeadline(ctx context.Context, arrivedAt time.Time) time.Time {
	timeout := e.config.CallTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, deadline.Sub(arrivedAt))
	}
	return arrivedAt.Add(time.Duration(float64(timeout) * (1 - float64(signingAllowance)/float64(e.config.CallTimeout))))
}

// copyRequests makes items of the requests at the grouped positions.
// responseSize is the number of bytes that each is charged for its response.
func (c *call) copyRequests(requests []Request, positions []int, responseSize int) {
	remainingSize := 0
	for _, position := range positions {
		remainingSize += len(requests[position].Message)
	}
	c.items = make([]item, len(positions))
	var messages []byte
	var previousID string
	for i, position := range positions {
		request := &requests[position]
		if cap(messages)-len(messages) < len(request.Message) {
			// A receipt retains the buffer of its message, so none is larger than an envelope.
			messages = make([]byte, 0, min(remainingSize, baseEnvelopeLoad.byteCount))
		}
		offset, id := len(messages), request.getCanonicalID()
		messages, remainingSize = append(messages, request.Message...), remainingSize-len(request.Message)
		c.items[i] = item{Request: *request, call: c, position: position, load: request.getLoad(), continuesGroup: i > 0 && id == previousID}
		c.items[i].Message, c.items[i].load.responseByteCount = slices.Clip(messages[offset:]), responseSize
		c.load, previousID = c.load.addLoad(c.items[i].load), id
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
	}
	if !c.isSent || c.getClass() == classLargeWrite {
		e.dispatcher.withdrawn.pushCall(c)
	}
	return c.isSent, err
}

// refuseCall ends a call that has unsent items. cause becomes the result of the sent ones that have none.
func (c *call) refuseCall(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results != nil {
		c.results, c.refusal = nil, cause
		close(c.done)
	}
}

// dropUnadmitted lets a started call end without the items that are not admitted.
func (c *call) dropUnadmitted() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results != nil {
		c.closeItems(len(c.items))
	}
}

// closeItems requires the mutex.
func (c *call) closeItems(itemCount int) {
	c.openCount -= itemCount
	if c.openCount == 0 {
		close(c.done)
	}
}

// markSent reports whether the caller still waits, and so whether the item may be sent.
func (i *item) markSent() bool {
	c := i.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results == nil || c.ctx.Err() != nil {
		return false
	}
	c.isSent, c.results[i.position] = true, Result{}
	return true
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
	c.closeItems(1)
}

// fillResults gives the requests that have no result an unknown outcome.
func fillResults(results []Result, cause error) {
	for i, result := range results {
		if result.Receipt == nil && result.Key == nil && result.Err == nil {
			results[i].Err = cause
		}
	}
}

// isDecided reports whether the result of a request is a receipt or a refusal.
func (r *Result) isDecided() bool {
	_, isRefusal := errors.AsType[*RefusalError](r.Err)
	return r.Err == nil || isRefusal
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
