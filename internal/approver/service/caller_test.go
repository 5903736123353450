package service

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/approver"
)

const endpointTimeout = 2 * time.Second

// newDelayedCaller returns the Caller of an endpoint that approves each call after the current delay.
func newDelayedCaller(delay *atomic.Int64) *Caller {
	return &Caller{Timeout: endpointTimeout, maxInFlight: maxEndpointCalls, logger: discardLogger, exchangeBatch: func(ctx context.Context, _ *Caller, batch []Question) error {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Duration(delay.Load())):
		}
		for i := range batch {
			batch[i].sendAnswer(Answer{})
		}
		return nil
	}}
}

func waitForApproval(caller *Caller) (isApproved bool, duration time.Duration) {
	startedAt := time.Now()
	answer, hasAnswer := WaitForAnswer(context.Background(), askAbout(caller, new(approver.Payout))[0], startedAt.Add(caller.Timeout))
	return hasAnswer && answer.Refusal == nil, time.Since(startedAt)
}

func TestSlowEndpointAlwaysHasAFreeCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		caller := newDelayedCaller(&delay)
		for callDuration, maxWait := range map[time.Duration]time.Duration{5 * time.Millisecond: 2 * batchGap, 1300 * time.Millisecond: 200 * time.Millisecond, 1750 * time.Millisecond: 200 * time.Millisecond} {
			delay.Store(int64(callDuration))
			var payouts sync.WaitGroup
			var missCount atomic.Int64
			for range 2000 {
				payouts.Go(func() {
					if isApproved, duration := waitForApproval(caller); !isApproved || duration > callDuration+maxWait {
						missCount.Add(1)
					}
				})
				time.Sleep(3 * time.Millisecond)
			}
			payouts.Wait()
			if time.Sleep(endpointTimeout); missCount.Load() > 0 {
				t.Errorf("with calls of %s, %d payouts failed or waited for more than %s besides", callDuration, missCount.Load(), maxWait)
			}
		}
	})
}

func TestServerThatHasTimedOutGetsAShortWaitUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		caller := newDelayedCaller(&delay)
		for i, step := range []struct {
			delay, expectedDuration time.Duration
			expectsApproval         bool
		}{
			{time.Hour, endpointTimeout, false}, {time.Hour, outageWait, false}, {time.Millisecond, time.Millisecond, true},
			{time.Hour, endpointTimeout, false}, {time.Second, outageWait, false}, {time.Second, time.Second, true},
		} {
			delay.Store(int64(step.delay))
			if isApproved, duration := waitForApproval(caller); isApproved != step.expectsApproval || duration != step.expectedDuration {
				t.Errorf("step %d: isApproved is %t after %s, expected %t after %s", i, isApproved, duration, step.expectsApproval, step.expectedDuration)
			}
			time.Sleep(2 * endpointTimeout)
		}
	})
}
