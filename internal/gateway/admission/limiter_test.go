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

func TestSuccessesReplaceMostCalls(t *testing.T) {
	limiter := NewLimiter()
	for range 100 {
		limiter.RecordSuccess(1, 0)
	}
	if len(limiter.permits) != 75 {
		t.Errorf("100 successes give %d permits, expected 75", len(limiter.permits))
	}
}

func TestLateSuccessesReplaceNoCall(t *testing.T) {
	limiter := NewLimiter()
	for range 100 {
		limiter.RecordSuccess(1, 1501*time.Millisecond)
	}
	if len(limiter.permits) != 0 {
		t.Errorf("100 late successes give %d permits, expected 0", len(limiter.permits))
	}
}
