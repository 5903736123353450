package admission

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestPermitsFollowSpareCPU(t *testing.T) {
	coreCount := runtime.GOMAXPROCS(0)
	for runnableCount, expected := range map[int]int{0: permitsPerCore * coreCount, maxRunnablePerCore * coreCount: 1} {
		synctest.Test(t, func(t *testing.T) {
			limiter := NewLimiter()
			go func() { limiter.demand <- struct{}{} }()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			limiter.issuePermits(ctx, func() int { return runnableCount })
			if len(limiter.permits) != expected {
				t.Errorf("%d runnable goroutines give %d permits, expected %d", runnableCount, len(limiter.permits), expected)
			}
		})
	}
}

func TestOnlyShortTimeoutsPreventTheDrainWait(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{time.Millisecond: drainWait, 2 * time.Second: OverloadWait, 8 * time.Second: drainWait} {
		limiter := NewLimiter()
		limiter.RecordAbandonment(timeout)
		limiter.RecordLatency(minStallDuration + time.Millisecond)
		if actual := limiter.getWaitLimit(); actual != expected {
			t.Errorf("after a timeout of %s and a stall the wait limit is %s, expected %s", timeout, actual, expected)
		}
	}
}

func TestSuccessesReplaceMostCalls(t *testing.T) {
	limiter := NewLimiter()
	for range 100 {
		limiter.RecordSuccess(1, 0)
	}
	if len(limiter.permits) != 75 {
		t.Errorf("100 successes give %d permits, expected 75", len(limiter.permits))
	}
}
