package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// startSaturatedLimiter returns a limiter that issues one permit in each samplingInterval.
func startSaturatedLimiter(t *testing.T) *Limiter {
	limiter := NewLimiter()
	go limiter.issuePermits(t.Context(), func() int { return 1 << 20 })
	t.Cleanup(func() { time.Sleep(samplingInterval) })
	return limiter
}

func TestBatchesStartAtTheRateOfTheirPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const permitCount, batchCount = 300, 20
		limiter := startSaturatedLimiter(t)
		var admittedCount atomic.Int64
		var batches sync.WaitGroup
		for range batchCount {
			batches.Go(func() {
				waited, isAdmitted := limiter.AdmitBatch(t.Context(), permitCount*requestsPerPermit, 0)
				if isAdmitted {
					admittedCount.Add(1)
				}
				if waited > RefusalAge {
					t.Errorf("a batch waited for %s, expected at most %s", waited, RefusalAge)
				}
			})
		}
		batches.Wait()
		if expected := 1 + int64(RefusalAge/samplingInterval/permitCount); admittedCount.Load() != expected {
			t.Errorf("%d of %d batches started, expected %d", admittedCount.Load(), batchCount, expected)
		}
	})
}

func TestLargeBatchDelaysNeitherItselfNorSingleCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := startSaturatedLimiter(t)
		if waited, isAdmitted := limiter.AdmitBatch(t.Context(), 15000, 0); !isAdmitted || waited != 0 {
			t.Fatalf("the first batch waited for %s and isAdmitted is %t, expected it to start at once", waited, isAdmitted)
		}
		for range 100 {
			waited, hasPermit := limiter.WaitForPermit()
			waited, isAdmitted := limiter.AdmitBatch(t.Context(), 1, waited)
			if !hasPermit || !isAdmitted || waited > RefusalAge/10 {
				t.Fatalf("a single call waited for %s and isAdmitted is %t, expected it to start within %s", waited, hasPermit && isAdmitted, RefusalAge/10)
			}
		}
	})
}

func TestSuccessOfABatchReturnsMostOfItsPermits(t *testing.T) {
	limiter := NewLimiter()
	limiter.RecordSuccess(99*requestsPerPermit, 0)
	if count := len(limiter.permits); count != 75 {
		t.Errorf("got %d permits, expected 75", count)
	}
}

// countSustainedBatches has batches arrive every 10 ms at a limiter that gets almost no permit for spare CPU.
// Each succeeds after latency. It returns the number that start in the tenth second.
func countSustainedBatches(t *testing.T, latency time.Duration) int64 {
	const requestCount = 50
	limiter := NewLimiter()
	// The process runs only now and then, and each time its run queue is long.
	go limiter.issuePermits(t.Context(), func() int {
		time.Sleep(10 * time.Millisecond)
		return 1 << 20
	})
	t.Cleanup(func() { time.Sleep(time.Second) })
	var startedCount atomic.Int64
	var batches sync.WaitGroup
	defer batches.Wait()
	for step := range 1000 {
		if step == 900 {
			startedCount.Store(0)
		}
		batches.Go(func() {
			if _, isAdmitted := limiter.AdmitBatch(t.Context(), requestCount, 0); isAdmitted {
				startedCount.Add(1)
				time.Sleep(latency)
				limiter.RecordSuccess(requestCount, latency)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	return startedCount.Load()
}

func TestQuickBatchesAreNotLimitedOnASharedCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if count := countSustainedBatches(t, quickBatchDuration/2); count < 95 {
			t.Errorf("%d of 100 batches a second started, expected at least 95", count)
		}
	})
}

func TestSlowBatchesAreLimitedOnASharedCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if count := countSustainedBatches(t, quickBatchDuration*3/2); count > 20 {
			t.Errorf("%d of 100 batches a second started, expected at most 20", count)
		}
	})
}
