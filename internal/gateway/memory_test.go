package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/platform/heap"
	"github.com/purlane/custody/test/assert"
)

// An HTTP/2 deadline waits for its connection's loop, which other calls must not have to do.
func TestEvictionDoesNotHoldTheBudgetWhileItInterruptsATransfer(t *testing.T) {
	budget := &memoryBudget{limit: callSize}
	stalled := &reservation{budget: budget}
	assert.RequireNoError(t, stalled.reserveBytes(callSize))
	isBudgetAvailable := false
	stalled.startTransfer(func(*http.ResponseController, time.Time) error {
		if isBudgetAvailable = budget.mutex.TryLock(); isBudgetAvailable {
			budget.mutex.Unlock()
		}
		return nil
	})
	stalled.transferStart = time.Now().Add(-minEvictionAge)
	assert.RequireNoError(t, (&reservation{budget: budget}).reserveBytes(callSize))
	stalled.releaseBytes()
	if !isBudgetAvailable {
		t.Error("the transfer was not interrupted, or only while the budget was locked")
	}
}

func TestTransferThatMakesProgressIsNotEvicted(t *testing.T) {
	synctest.Test(t, checkEvictionAfterProgress)
}

func checkEvictionAfterProgress(t *testing.T) {
	const chunkSize = 64 << 10
	for name, transferBytes := range map[string]func(*call, int){
		"upload": func(c *call, size int) { assert.RequireValue(io.ReadFull(c, make([]byte, size))) },
		"response": func(c *call, size int) {
			assert.RequireValue(chargedWriter{c.writer, &c.reservation}.Write(make([]byte, size)))
		},
	} {
		for size, expectsEviction := range map[int]bool{chunkSize - 1: true, chunkSize: false} {
			budget := &memoryBudget{limit: memoryLimit}
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(strings.Repeat(" ", chunkSize)))
			c := &call{reservation: reservation{budget: budget, writer: httptest.NewRecorder()}, request: request}
			assert.RequireNoError(t, c.openCall())
			c.transferStart = time.Now().Add(-minEvictionAge)
			transferBytes(c, size)
			budget.limit = budget.reservedBytes
			if err := (&reservation{budget: budget}).reserveBytes(1); c.isEvicted != expectsEviction {
				t.Errorf("%s of %d bytes: isEvicted is %t and the next call's error is %v", name, size, c.isEvicted, err)
			}
		}
	}
}

func TestLargeCallsLeaveMemoryForSmallOnes(t *testing.T) {
	budget := &memoryBudget{limit: memoryLimit}
	large := &reservation{budget: budget}
	for err := error(nil); err == nil; {
		err = large.reserveBytes(callSize)
	}
	assert.RequireNoError(t, (&reservation{budget: budget}).reserveBytes(callSize+100*resultSize))
}

// hookReader calls hook at each read, and is empty.
type hookReader func()

func (hook hookReader) Read([]byte) (int, error) {
	hook()
	return 0, io.EOF
}

// serveRefusedCall calls hook while the handler discards the body of an HTTP/1.1 call.
func serveRefusedCall(t *testing.T, header http.Header, hook func(*memoryBudget)) *httptest.ResponseRecorder {
	handler, response := NewHandler(echoSigner{}, testToken, nil), httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/unknown", hookReader(func() { hook(handler.memory) }))
	request.Header = header
	header.Set("Authorization", "Bearer "+testToken)
	handler.ServeHTTP(response, request)
	return response
}

func TestEachHeaderFieldCountsTowardsTheMemoryLimit(t *testing.T) {
	const fieldCount, residentFieldSize = 400, 75
	header, reservedBytes := http.Header{}, int64(0)
	for i := range fieldCount {
		header.Set(fmt.Sprint(i), "a")
	}
	serveRefusedCall(t, header, func(budget *memoryBudget) { reservedBytes = budget.reservedBytes })
	if reservedBytes < fieldCount*residentFieldSize {
		t.Errorf("the call reserved %d bytes, expected at least %d", reservedBytes, fieldCount*residentFieldSize)
	}
}

// A read deadline just after the body's end cancels the context of every later call on that connection.
func TestEvictionOfARefusedCallClosesItsHTTP1Connection(t *testing.T) {
	response := serveRefusedCall(t, http.Header{}, func(budget *memoryBudget) {
		budget.transfers.Front().Value.(*reservation).transferStart = time.Now().Add(-minEvictionAge)
		budget.evictOldest(false).interruptTransfer()
	})
	if response.Code != http.StatusNotFound || response.Header().Get("Connection") != "close" {
		t.Errorf("got status %d and headers %v, expected 404 and Connection: close", response.Code, response.Header())
	}
}

func TestResponseThatIsTooSlowToFinishIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize = 32 << 20
		for bytesPerSecond, expectsEviction := range map[int]bool{256 << 10: true, 384 << 10: false, 1 << 20: false} {
			budget := &memoryBudget{limit: batchSize}
			batch := &reservation{budget: budget, writer: httptest.NewRecorder()}
			batch.reserveMinimum(batchSize)
			batch.startTransfer((*http.ResponseController).SetWriteDeadline)
			for range 3 * bytesPerSecond / flushSize {
				time.Sleep(time.Second * flushSize / time.Duration(bytesPerSecond))
				assert.RequireValue(chargedWriter{batch.writer, batch}.Write(make([]byte, flushSize)))
				_ = (&reservation{budget: budget}).reserveBytes(1)
			}
			if batch.isEvicted != expectsEviction {
				t.Errorf("at %d bytes a second isEvicted is %t, expected %t", bytesPerSecond, batch.isEvicted, expectsEviction)
			}
		}
	})
}

func TestStalledUploadStaysWithinItsCharge(t *testing.T) {
	const elementCount = client.MaxBatchSize - 1
	for name, c := range map[string]struct{ path, bodyStart string }{
		"empty payouts":   {"/v1/payouts", `{"payouts":[` + strings.Repeat("{},", elementCount)},
		"valid payouts":   {"/v1/payouts", `{"payouts":[` + strings.Repeat(formatPayout("a")+",", elementCount/10)},
		"empty requests":  {"/v1/sign-batch", `{"requests":[` + strings.Repeat("{},", elementCount)},
		"invalid key IDs": {"/v1/keys", `{"key_ids":[` + strings.Repeat("7,", elementCount)},
		// The decoder has just doubled its buffer to 16 MiB.
		"large value": {"/v1/sign", `{"a":"` + strings.Repeat("a", 13<<19)},
	} {
		handler, bodyStart := newPayoutHandler(echoSigner{}, firstSecret), strings.NewReader(c.bodyStart)
		heapBefore, heldBytes, chargedBytes := measureLiveBytes(), int64(0), int64(0)
		stall := hookReader(func() {
			heldBytes, chargedBytes = measureLiveBytes()-heapBefore, callWeight*handler.memory.getReservedBytes()
		})
		// The small reads are those of a socket.
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, c.path, io.MultiReader(chunkReader{bodyStart}, stall))
		request.Header.Set("Authorization", "Bearer "+testToken)
		handler.ServeHTTP(httptest.NewRecorder(), request)
		if heldBytes > chargedBytes || chargedBytes == 0 {
			t.Errorf("%s: the stalled call holds %d bytes, and is charged %d", name, heldBytes, chargedBytes)
		}
	}
}

func TestProcessAboveItsCeilingRefusesOnlyLargeBodies(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	for ceilingSize, expectedStatus := range map[int64]int{1: http.StatusTooManyRequests, 1 << 40: http.StatusOK} {
		s := startServer(t, echoSigner{})
		s.handler.memory.ceiling = heap.NewCeiling(ceilingSize)
		if response := s.postBody("/v1/sign-batch", formatLargeBatch(100)); response.status != expectedStatus {
			t.Errorf("under a ceiling of %d bytes, a batch has status %d, expected %d", ceilingSize, response.status, expectedStatus)
		}
		if response := s.postBody("/v1/sign", formatRequest("a", "key-0", make([]byte, client.MaxMessageSize))); response.status != http.StatusOK {
			t.Errorf("under a ceiling of %d bytes, the largest single request has status %d, expected 200", ceilingSize, response.status)
		}
	}
}

// chunkReader returns at most minProgressSize bytes from each read.
type chunkReader struct{ io.Reader }

func (r chunkReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), minProgressSize)])
}
