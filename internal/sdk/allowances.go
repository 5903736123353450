package sdk

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// An allowance query needs an envelope of its own, which costs the cluster as much as
// one of many payouts. These limits allow 160 such envelopes a second.
const (
	maxAllowanceQueries = 32
	minAllowanceHold    = 200 * time.Millisecond
)

// allowanceQueries lets all calls for one key share the next envelope. A call never joins
// one that was sent, whose answer could be older than the call.
type allowanceQueries struct {
	slots *semaphore.Weighted

	mutex   sync.Mutex // guards waiting, and the callerCount of each query
	waiting map[string]*allowanceQuery
}

type allowanceQuery struct {
	callerCount int
	// cancel ends a query whose callers have all left.
	cancel context.CancelFunc
	// done is closed once results and err are set.
	done    chan struct{}
	results []Result
	err     error
}

// QueryAllowances is RunCall for the spending limits of one key.
func (e *Engine) QueryAllowances(ctx context.Context, keyID string) ([]Result, error) {
	if ctx.Err() != nil {
		return nil, &ContextError{context.Cause(ctx)}
	}
	query := e.joinQuery(keyID)
	defer e.allowances.leaveQuery(keyID, query)
	select {
	case <-query.done:
		return query.results, query.err
	case <-ctx.Done():
		return []Result{{Err: &ContextError{context.Cause(ctx)}}}, nil
	case <-time.After(e.config.CallTimeout):
		return []Result{{Err: e.describeTimeout()}}, nil
	}
}

func (e *Engine) joinQuery(keyID string) *allowanceQuery {
	q := &e.allowances
	q.mutex.Lock()
	defer q.mutex.Unlock()
	query := q.waiting[keyID]
	if query == nil {
		ctx, cancel := context.WithCancel(e.ctx)
		query = &allowanceQuery{cancel: cancel, done: make(chan struct{})}
		q.waiting[keyID] = query
		go e.runQuery(ctx, keyID, query)
	}
	query.callerCount++
	return query
}

func (q *allowanceQueries) leaveQuery(keyID string, query *allowanceQuery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	query.callerCount--
	if query.callerCount == 0 {
		q.removeWaiting(keyID, query)
		query.cancel()
	}
}

// removeWaiting requires the mutex.
func (q *allowanceQueries) removeWaiting(keyID string, query *allowanceQuery) {
	if q.waiting[keyID] == query {
		delete(q.waiting, keyID)
	}
}

func (e *Engine) runQuery(ctx context.Context, keyID string, query *allowanceQuery) {
	q := &e.allowances
	waitCtx, cancel := context.WithTimeout(ctx, e.config.CallTimeout-signingAllowance)
	defer cancel()
	err := q.slots.Acquire(waitCtx, 1)
	q.mutex.Lock()
	q.removeWaiting(keyID, query)
	q.mutex.Unlock()
	if err != nil {
		query.err = context.Cause(ctx)
		if errors.Is(err, context.DeadlineExceeded) {
			query.err = cmp.Or(e.epoch.Load().connections.checkQuorum(), ErrOverloaded)
		}
		close(query.done)
		return
	}
	defer q.slots.Release(1)
	startedAt := time.Now()
	query.results, query.err = e.RunCall(ctx, protocol.KindAllowances, []Request{{KeyID: keyID}})
	close(query.done)
	_ = wait.SleepFor(e.ctx, minAllowanceHold-time.Since(startedAt))
}
