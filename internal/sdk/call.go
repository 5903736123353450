package sdk

import (
	"context"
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
	ctx    context.Context
	ticket ticket
	// done receives a value when openCount falls to 0.
	done chan struct{}

	mutex sync.Mutex // guards the fields below
	// results is nil once the caller has returned.
	results   []Result
	openCount int
}

// An item is one request of a call. It owns its message, because the caller can
// return while the item is in flight.
type item struct {
	Request
	call *call
	// position is the index of the request in its call.
	position int
	// load is what admission reserved. A lookup gets its key and message later.
	load load
}

func (i *item) deliverResult(result Result) {
	c := i.call
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results == nil {
		return
	}
	c.results[i.position] = result
	c.openCount--
	if c.openCount == 0 {
		c.done <- struct{}{}
	}
}

// isAbandoned reports whether nobody waits for the call's results.
func (c *call) isAbandoned() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.results == nil || c.ctx.Err() != nil
}

// RunCall gets requests ordered in envelopes of kind, and returns their results in
// the same order. Requests with the same ID take effect in that order. An error means
// that the call sent nothing. RunCall does not retain requests.
func (e *Engine) RunCall(ctx context.Context, kind protocol.EnvelopeKind, requests []Request) ([]Result, error) {
	timeout := time.NewTimer(e.config.CallTimeout)
	defer timeout.Stop()
	positions := make([]int, len(requests))
	for i := range positions {
		positions[i] = i
	}
	admitted, err := e.admitCall(ctx, kind, measureLoad(requests, positions))
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(requests))
	c := &call{ctx: ctx, ticket: admitted, done: make(chan struct{}, 1), results: results}
	groupByRequestID(requests, positions)
	for len(positions) > 0 && err == nil {
		var envelopes [][]int
		envelopes, positions = splitPositions(requests, positions, targetEnvelopeLoad)
		e.sendItems(c, kind, requests, envelopes, len(envelopes) == 1 && len(positions) == 0 && kind != protocol.KindAllowances)
		select {
		case <-c.done:
			if len(positions) > 0 {
				// A deferred request could overtake one whose outcome is unknown.
				err = findUnknownOutcome(results)
			}
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-timeout.C:
			err = e.describeTimeout()
		}
	}
	if err != nil {
		e.abandonCall(c, err)
		e.admission.releaseLoad(time.Now(), measureLoad(requests, positions), nil)
	}
	return results, nil
}

func measureLoad(requests []Request, positions []int) (total load) {
	for _, position := range positions {
		total = total.addLoad(requests[position].getLoad())
	}
	return total
}

// admitCall reserves callLoad, which the items of the call must release.
func (e *Engine) admitCall(ctx context.Context, kind protocol.EnvelopeKind, callLoad load) (ticket, error) {
	if ctx.Err() != nil {
		return ticket{}, context.Cause(ctx)
	}
	if e.ctx.Err() != nil {
		return ticket{}, context.Cause(e.ctx)
	}
	rank := priorityWrite
	if kind == protocol.KindLookups || kind == protocol.KindAllowances {
		rank = priorityRead
	}
	admitted, queued := e.admission.enqueueCall(time.Now(), callLoad, rank)
	if queued == nil {
		return admitted, nil
	}
	e.submissions.signalActivity()
	maxWait := e.config.CallTimeout - signingAllowance
	timeout := time.NewTimer(maxWait)
	defer timeout.Stop()
	var err error
	select {
	case <-queued.decided:
		if !queued.isAdmitted {
			return ticket{}, ErrOverloaded
		}
		return queued.ticket, nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-e.ctx.Done():
		err = context.Cause(e.ctx)
	case <-timeout.C:
		if err = e.epoch.Load().connections.checkQuorum(); err == nil {
			err = fmt.Errorf("the cluster did not finish earlier requests within %s", maxWait)
		}
	}
	e.admission.withdrawCall(time.Now(), queued)
	return ticket{}, err
}

// sendItems passes the requests at the positions of each of envelopes to the batcher.
func (e *Engine) sendItems(c *call, kind protocol.EnvelopeKind, requests []Request, envelopes [][]int, isMergeable bool) {
	c.mutex.Lock()
	for _, positions := range envelopes {
		c.openCount += len(positions)
	}
	c.mutex.Unlock()
	for _, positions := range envelopes {
		total := measureLoad(requests, positions)
		items, messages := make([]item, len(positions)), make([]byte, 0, total.byteCount)
		for i, position := range positions {
			offset := len(messages)
			messages = append(messages, requests[position].Message...)
			items[i] = item{requests[position], c, position, requests[position].getLoad()}
			items[i].Message = slices.Clip(messages[offset:])
		}
		e.batchers[kind].addItems(items, total, isMergeable)
	}
}

// abandonCall gives cause to the requests of c that have no result, and takes its
// results away from its items.
func (e *Engine) abandonCall(c *call, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, result := range c.results {
		if result.Receipt == nil && result.Err == nil {
			c.results[i].Err = cause
		}
	}
	c.results = nil
	e.submissions.hasAbandonedCall.Store(true)
}

// findUnknownOutcome returns the first error that leaves an outcome unknown, if any.
func findUnknownOutcome(results []Result) error {
	for _, result := range results {
		if _, isRefusal := result.Err.(*RefusalError); result.Err != nil && !isRefusal { //nolint:errorlint // A refusal is never wrapped.
			return result.Err
		}
	}
	return nil
}

func (e *Engine) describeTimeout() error {
	err := fmt.Errorf("no verified answer within %s", e.config.CallTimeout)
	if quorumErr := e.epoch.Load().connections.checkQuorum(); quorumErr != nil {
		return fmt.Errorf("%w: %w", err, quorumErr)
	}
	if failure := e.submissions.lastFailure.Load(); failure != nil && time.Since(failure.receivedAt) < e.config.CallTimeout {
		return fmt.Errorf("%w (last failure: %s)", err, failure.description)
	}
	return err
}
