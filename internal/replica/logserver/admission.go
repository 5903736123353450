package logserver

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/storage"
)

// Estimated CPU time. Estimates, unlike measured wall time, do not grow when the
// machine is busy with signing or waits for the disk.
const (
	baseCost    = 40 * time.Microsecond
	proofCost   = 70 * time.Microsecond
	tileCost    = 150 * time.Microsecond
	keyListCost = time.Millisecond
	costPerByte = 15 * time.Nanosecond // to read and compress an entry bundle
	// A hop in a key's chain decodes the entries that it skips, up to maxEntriesPerRead.
	costPerChainEntry = 500 * time.Nanosecond
	maxEntriesPerRead = 16
	costPerJSONByte   = 3 * time.Nanosecond // to compress it
	costPerListedKey  = 200 * time.Nanosecond
)

const (
	// admissionCount is the number of classes of readers.
	admissionCount = 3
	// The fractions of the process's cores that each class of readers may use.
	proofCPUShare = 0.25
	bulkCPUShare  = 0.125
	// writeSize is the most that is written without waiting for the bandwidth budget.
	// It bounds the queue that readers build in the party's uplink.
	writeSize = 16 << 10
	// headerSize estimates the HTTP and packet headers of a response.
	headerSize = 300
	// maxQueueTime bounds the wait for the CPU budget, and then for a worker slot.
	maxQueueTime = 250 * time.Millisecond
	// refusalPause is how long a connection is left unread after a 429.
	refusalPause = 500 * time.Millisecond
	// maxResponseBytes bounds the large responses that are being written.
	maxResponseBytes = 32 << 20
	// Smaller responses are bounded by maxConnections alone, so that slow readers
	// of large ones cannot cause checkpoints and proofs to be refused.
	minCountedResponse = 16 << 10
)

// admission bounds the CPU time, bandwidth, threads and memory that one class of
// readers takes from the replica.
type admission struct {
	// budget has one token per microsecond of CPU time.
	budget *rate.Limiter
	// bandwidth has one token per byte.
	bandwidth *rate.Limiter
	workers   chan struct{}
	// archiveReaders has a slot for each request that reads archived data, and so holds no worker slot.
	archiveReaders chan struct{}
	memory         *semaphore.Weighted
	// lowerPriority, if set, is also debited with all work and bytes. The two classes then
	// share one limit, and only the readers of lowerPriority wait for the others.
	lowerPriority *admission
}

func newAdmission(cpuShare float64, mbitPerSecond uint32) *admission {
	coreCount, bytesPerSecond := runtime.GOMAXPROCS(0), rate.Limit(mbitPerSecond)*1e6/8
	tokensPerSecond := cpuShare * float64(coreCount) * 1e6
	return &admission{
		budget:         rate.NewLimiter(rate.Limit(tokensPerSecond), int(tokensPerSecond*maxQueueTime.Seconds())),
		bandwidth:      rate.NewLimiter(cmp.Or(bytesPerSecond, rate.Inf), 2*writeSize),
		workers:        make(chan struct{}, max(coreCount, 4)),
		archiveReaders: make(chan struct{}, storage.MaxPublicReadCount/admissionCount),
		memory:         semaphore.NewWeighted(maxResponseBytes),
	}
}

// acquireWorker charges cost and takes a worker slot. It returns false at once
// if the budget is committed for more than maxQueueTime ahead, or the bandwidth for
// more than a second, which is the delay that a refusal asks for.
func (a *admission) acquireWorker(ctx context.Context, cost time.Duration) bool {
	if -a.bandwidth.Tokens() > float64(a.bandwidth.Limit()) {
		return false
	}
	tokens := int(cost.Microseconds())
	if !a.budget.AllowN(time.Now(), tokens) {
		waitContext, cancel := context.WithTimeout(ctx, maxQueueTime)
		defer cancel()
		if a.budget.WaitN(waitContext, tokens) != nil {
			return false
		}
	}
	if a.lowerPriority != nil {
		a.lowerPriority.chargeCost(cost)
	}
	return acquireSlot(a.workers)
}

func acquireSlot(slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	select {
	case slots <- struct{}{}:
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
	if a.lowerPriority != nil {
		a.lowerPriority.chargeCost(cost)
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

// writeBody paces body within the bandwidth budget. Concurrent responses take
// turns, so a large one cannot delay the others for long.
func (a *admission) writeBody(ctx context.Context, writer io.Writer, body []byte) error {
	first := body[:min(len(body), writeSize)]
	if err := a.writeChunk(ctx, writer, first, headerSize); err != nil {
		return err
	}
	for chunk := range slices.Chunk(body[len(first):], writeSize) {
		if err := a.writeChunk(ctx, writer, chunk, 0); err != nil {
			return err
		}
	}
	return nil
}

func (a *admission) writeChunk(ctx context.Context, writer io.Writer, chunk []byte, overhead int) error {
	if err := a.bandwidth.WaitN(ctx, len(chunk)+overhead); err != nil {
		return err
	}
	if a.lowerPriority != nil {
		a.lowerPriority.bandwidth.ReserveN(time.Now(), len(chunk)+overhead)
	}
	_, err := writer.Write(chunk)
	return err
}

// pauseConnection sends the response and then delays the connection's next
// request, so that a client that ignores Retry-After cannot use up the CPU with refusals.
func pauseConnection(ctx context.Context, writer http.ResponseWriter) {
	if http.NewResponseController(writer).Flush() != nil {
		return
	}
	_ = wait.SleepFor(ctx, refusalPause)
}
