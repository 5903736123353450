package gateway

import (
	"container/list"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/heap"
)

const (
	// memoryLimit bounds the bodies and results of all calls in progress. It holds
	// single calls at 12,000/s through a stall of 5 s.
	memoryLimit = 384 << 20
	// lookupMemoryLimit is the part of memoryLimit that the calls to /v1/lookups may hold. It fits two of the largest.
	lookupMemoryLimit = memoryLimit / 4
	// totalMemoryLimit bounds the connections and the calls together. The rest of the documented 2 GiB is for the SDK and for garbage.
	totalMemoryLimit = 1400 << 20
	// A call's bytes count callWeight times towards totalMemoryLimit, because the SDK copies each request.
	callWeight = 2
	// callSize and resultSize estimate the memory of a call and of each of its
	// results, apart from the messages.
	callSize   = 4 << 10
	resultSize = 2 << 10
	// decodedSize is the part of resultSize that an element takes while the rest of its body arrives.
	decodedSize = 512
	// fieldSize estimates the memory of a header field apart from its text. callSize covers includedHeaderSize of both.
	fieldSize          = 100
	includedHeaderSize = 2 << 10
	// Other calls may end a transfer that has taken minEvictionAge for less than minProgressSize.
	minEvictionAge  = time.Second
	minProgressSize = 64 << 10
	// A large one must also move 1/progressDivisor of its reservation. That is 70% of the rate at
	// which it ends within writeTimeout, to allow for jitter.
	progressDivisor = 100
	// A call above maxSmallReservation cannot use the last 1/headroomDivisor of the limit,
	// so a few slow batches do not exclude single calls.
	maxSmallReservation = 1 << 20
	headroomDivisor     = 16
	// Retryable errors of up to 1/exemptDivisor of the limit are never evicted. On a saturated
	// link they wait behind other responses, and are too small to show any progress.
	exemptDivisor = 64
)

var errMemoryFull = client.Errorf(client.CodeOverloaded, "calls in progress fill the gateway's memory; this call sent nothing")

// memoryBudget charges a call for the bytes that have arrived, not for those that
// it declares. When it is exhausted it ends the oldest transfers, so callers that
// stall cannot keep the memory from those that do not.
//
// Calls share totalLimit with the connections. They take it from the unused ones, which are closed.
type memoryBudget struct {
	totalLimit int64
	// ceiling bounds the process's memory with its garbage, which no reservation counts. It may be nil.
	ceiling *heap.Ceiling
	// connections is set by shareBudget.
	connections atomic.Pointer[connectionTable]

	mutex                sync.Mutex // guards the fields below, and those of every reservation
	limit, reservedBytes int64
	// exemptBytes is the sum of the reservations' exemptBytes.
	exemptBytes int64
	// lookupBytes is the part of reservedBytes whose reservations have isLookupBatch.
	lookupBytes int64
	// transfers holds each *reservation that waits for its caller, oldest first.
	transfers list.List
}

// reservation is one call's part of a memoryBudget.
type reservation struct {
	budget        *memoryBudget
	writer        http.ResponseWriter
	reservedBytes int64
	// isLookupBatch may be set only while reservedBytes is 0.
	isLookupBatch bool
	// exemptBytes is set by exemptFromEviction.
	exemptBytes int64
	// headerSize and fieldCount are the results of measureHeader.
	headerSize, fieldCount int

	transfer *list.Element // nil unless the call waits for its caller
	// transferStart is renewed by recordProgress. progressSize counts the bytes since then.
	transferStart time.Time
	progressSize  int
	// setDeadline interrupts the transfer.
	setDeadline func(*http.ResponseController, time.Time) error
	isEvicted   bool
	// interruption is open while another call uses writer. The call's next step waits for it.
	interruption sync.WaitGroup
}

// getCallSize estimates the memory of the call without its body and its results.
func (r *reservation) getCallSize() int64 {
	return callSize + int64(max(r.headerSize+r.fieldCount*fieldSize-includedHeaderSize, 0))
}

// reserveBytes returns os.ErrDeadlineExceeded if another call has evicted r.
func (r *reservation) reserveBytes(byteCount int64) error {
	b := r.budget
	var evicted []*reservation
	connections, callBytes := b.connections.Load(), int64(0)
	// An HTTP/2 deadline waits for its connection, so it is set after the mutex is released.
	defer func() {
		for _, other := range evicted {
			other.interruptTransfer()
		}
		if connections != nil {
			connections.closeUnused(callBytes)
		}
	}()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limit := b.limit
	if connections != nil {
		limit = min(limit, connections.callLimit.Load())
	}
	if r.reservedBytes+byteCount > maxSmallReservation {
		limit -= limit / headroomDivisor
	}
	for !r.isEvicted {
		exceedsLookupLimit := r.isLookupBatch && b.lookupBytes+byteCount > lookupMemoryLimit
		if !exceedsLookupLimit && b.reservedBytes+byteCount <= limit {
			break
		}
		oldest := b.evictOldest(exceedsLookupLimit)
		if oldest == nil {
			return errMemoryFull
		}
		evicted = append(evicted, oldest)
	}
	if r.isEvicted {
		return os.ErrDeadlineExceeded
	}
	r.addBytesLocked(byteCount)
	callBytes = b.reservedBytes
	return nil
}

func (r *reservation) addBytesLocked(byteCount int64) {
	r.budget.reservedBytes += byteCount
	r.reservedBytes += byteCount
	if r.isLookupBatch {
		r.budget.lookupBytes += byteCount
	}
}

func (b *memoryBudget) isAboveCeiling() bool {
	var extraBytes int64
	if connections := b.connections.Load(); connections != nil {
		extraBytes = connections.extraCount.Load() * extraConnectionFootprint
	}
	return b.ceiling.IsExceeded(extraBytes)
}

func (b *memoryBudget) getReservedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.reservedBytes
}

// reserveMinimum raises the reservation to byteCount even beyond the limit, because a
// refusal needs memory too. The next reserveBytes evicts the excess, or fails.
func (r *reservation) reserveMinimum(byteCount int64) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.addBytesLocked(max(byteCount-r.reservedBytes, 0))
}

// exemptFromEviction reports whether the call's response may be sent without being a transfer.
func (r *reservation) exemptFromEviction() bool {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.exemptBytes+r.getCallSize() > b.limit/exemptDivisor {
		return false
	}
	r.exemptBytes = r.getCallSize()
	b.exemptBytes += r.exemptBytes
	return true
}

// evictOldest returns nil, or a reservation on which the caller must call interruptTransfer.
// If needsLookupBytes is set, it takes only one that has isLookupBatch.
func (b *memoryBudget) evictOldest(needsLookupBytes bool) *reservation {
	for element := b.transfers.Front(); element != nil; element = element.Next() {
		oldest := element.Value.(*reservation)
		if time.Since(oldest.transferStart) < minEvictionAge {
			break
		}
		if oldest.isLookupBatch || !needsLookupBytes {
			oldest.interruption.Add(1)
			oldest.isEvicted = true
			oldest.releaseLocked()
			return oldest
		}
	}
	return nil
}

func (r *reservation) interruptTransfer() {
	defer r.interruption.Done()
	_ = r.setDeadline(http.NewResponseController(r.writer), r.transferStart) // It fails only on a closed connection.
}

func (r *reservation) startTransfer(setDeadline func(*http.ResponseController, time.Time) error) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.transfer, r.transferStart, r.setDeadline = r.budget.transfers.PushBack(r), time.Now(), setDeadline
	r.progressSize = 0
}

// recordProgress must be called only by the call itself.
func (r *reservation) recordProgress(byteCount int) {
	if r.progressSize += byteCount; r.progressSize < minProgressSize {
		return
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.transfer != nil && int64(r.progressSize) >= r.reservedBytes/progressDivisor {
		r.transferStart, r.progressSize = time.Now(), 0
		r.budget.transfers.MoveToBack(r.transfer)
	}
}

func (r *reservation) endTransfer() {
	defer r.interruption.Wait()
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.endTransferLocked()
}

func (r *reservation) endTransferLocked() {
	if r.transfer != nil {
		r.budget.transfers.Remove(r.transfer)
		r.transfer = nil
	}
}

// releaseBytes must be called before the handler returns.
func (r *reservation) releaseBytes() {
	defer r.interruption.Wait()
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.releaseLocked()
}

func (r *reservation) releaseLocked() {
	r.endTransferLocked()
	r.addBytesLocked(-r.reservedBytes)
	r.budget.exemptBytes -= r.exemptBytes
	r.exemptBytes = 0
}

// chargedWriter charges a response's bytes to its call, which may have uploaded far fewer.
type chargedWriter struct {
	http.ResponseWriter
	reservation *reservation
}

func (w chargedWriter) Write(data []byte) (int, error) {
	w.reservation.reserveMinimum(w.reservation.getCallSize() + int64(len(data)))
	count, err := w.ResponseWriter.Write(data)
	w.reservation.recordProgress(count)
	return count, err
}
