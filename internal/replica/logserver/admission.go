package logserver

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/wait"
)

// Estimated CPU time. Estimates, unlike measured wall time, do not grow when the
// machine is busy with signing or waits for the disk.
const (
	baseCost        = 40 * time.Microsecond
	proofCost       = 70 * time.Microsecond
	tileCost        = 150 * time.Microsecond
	keyListCost     = time.Millisecond
	costPerByte     = 15 * time.Nanosecond // to read and compress an entry bundle
	costPerChainHop = 500 * time.Nanosecond
)

const (
	// cpuShare is the fraction of the process's cores that readers may use.
	cpuShare = 0.5
	// maxQueueTime bounds the wait for the CPU budget, and then for a worker slot.
	maxQueueTime = 250 * time.Millisecond
	// refusalPause is how long a connection is left unread after a 429.
	refusalPause = 500 * time.Millisecond
	// maxResponseBytes bounds the large responses that are being written.
	maxResponseBytes = 128 << 20
	// Smaller responses are bounded by maxConnections alone, so that slow readers
	// of large ones cannot cause checkpoints and proofs to be refused.
	minCountedResponse = 16 << 10
)

// admission bounds the CPU time, threads and memory that readers take from the replica.
type admission struct {
	// budget has one token per microsecond of CPU time.
	budget  *rate.Limiter
	workers chan struct{}
	memory  *semaphore.Weighted
}

func newAdmission(coreCount int) *admission {
	tokensPerSecond := cpuShare * float64(coreCount) * 1e6
	return &admission{
		budget:  rate.NewLimiter(rate.Limit(tokensPerSecond), int(tokensPerSecond*maxQueueTime.Seconds())),
		workers: make(chan struct{}, max(coreCount, 4)),
		memory:  semaphore.NewWeighted(maxResponseBytes),
	}
}

// acquireWorker charges cost and takes a worker slot. It returns false at once
// if the budget is committed for more than maxQueueTime ahead.
func (a *admission) acquireWorker(ctx context.Context, cost time.Duration) bool {
	tokens := int(cost.Microseconds())
	if !a.budget.AllowN(time.Now(), tokens) {
		waitContext, cancel := context.WithTimeout(ctx, maxQueueTime)
		defer cancel()
		if a.budget.WaitN(waitContext, tokens) != nil {
			return false
		}
	}
	select {
	case a.workers <- struct{}{}:
		return true
	default:
	}
	select {
	case a.workers <- struct{}{}:
		return true
	case <-time.After(maxQueueTime):
		return false
	}
}

func (a *admission) releaseWorker() { <-a.workers }

// chargeCost debits work whose size was unknown at admission. Later requests wait for it.
func (a *admission) chargeCost(cost time.Duration) {
	for tokens := int(cost.Microseconds()); tokens > 0; tokens -= a.budget.Burst() {
		a.budget.ReserveN(time.Now(), min(tokens, a.budget.Burst()))
	}
}

func (a *admission) reserveMemory(byteCount int) bool {
	return byteCount < minCountedResponse || a.memory.TryAcquire(int64(byteCount))
}

func (a *admission) releaseMemory(byteCount int) {
	if byteCount >= minCountedResponse {
		a.memory.Release(int64(byteCount))
	}
}

// pauseConnection sends the response and then delays the connection's next
// request, so that a client that ignores Retry-After cannot use up the CPU with refusals.
func pauseConnection(ctx context.Context, writer http.ResponseWriter) {
	if http.NewResponseController(writer).Flush() != nil {
		return
	}
	_ = wait.SleepFor(ctx, refusalPause)
}
