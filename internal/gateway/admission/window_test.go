package admission

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/purlane/custody/test/assert"
)

// consumeWindow lets the server use all but remainingSize bytes of the initial window.
func consumeWindow(caller, server *endpoint, remainingSize int) {
	for size := initialWindowSize - remainingSize; size > 0; size -= MaxFrameSize {
		data := strings.Repeat("x", min(size, MaxFrameSize))
		assert.RequireNoError(server.t, server.WriteData(1, false, []byte(data)))
		caller.requireFrames("DATA 1 " + data)
	}
}

func (e *endpoint) sendLookup(id uint32) {
	assert.RequireNoError(e.t, e.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: e.encodeRequest(http.MethodGet, "/"), EndHeaders: true, EndStream: true}))
}

// Like Node, this caller keeps the initial window, and replenishes it when half of it is used.
func TestEachRefusalHasItsBodyInTheInitialWindow(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		const callCount = 2 * initialWindowSize / len(refusalBody)
		conn.StartCall()
		var expected []string
		for index := range uint32(callCount) {
			id := 2*index + 1
			caller.sendLookup(id)
			expected = append(expected, fmt.Sprintf("HEADERS %d 429 1", id), fmt.Sprintf("DATA %d overloaded", id))
		}
		time.Sleep(RefusalAge)
		creditedSize := 0
		for range 5 {
			time.Sleep(time.Millisecond)
			caller.mutex.Lock()
			usedSize := len(caller.received)/2*len(refusalBody) - creditedSize
			caller.mutex.Unlock()
			if usedSize > initialWindowSize*3/4 {
				t.Fatalf("refusals took %d bytes, expected at most three quarters of the window", usedSize)
			}
			if usedSize >= initialWindowSize/2 {
				assert.RequireNoError(t, caller.WriteWindowUpdate(0, uint32(usedSize)))
				creditedSize += usedSize
			}
		}
		caller.requireFrames(expected...)
		server.requireFrames()
	})
}

func TestServerDataWaitsForBorrowedCredit(t *testing.T) {
	for _, sendsCredit := range []bool{true, false} {
		runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
			caller.sendLookup(3)
			time.Sleep(RefusalAge)
			caller.requireFrames("HEADERS 3 429 1", "DATA 3 overloaded")
			consumeWindow(caller, server, len(refusalBody)+2)
			assert.RequireNoError(t, server.WriteData(1, true, []byte("receipt")))
			assert.RequireNoError(t, server.WriteRSTStream(1, http2.ErrCodeNo))
			caller.requireFrames("DATA 1 re")
			if sendsCredit {
				assert.RequireNoError(t, caller.WriteWindowUpdate(0, 1))
				caller.requireFrames("DATA 1 c")
				assert.RequireNoError(t, caller.WriteWindowUpdate(0, 4))
				caller.requireFrames("DATA 1 eipt", "RST_STREAM 1 NO_ERROR")
			}
			time.Sleep(writeTimeout + time.Second)
			if _, err := conn.Write(nil); errors.Is(err, net.ErrClosed) == sendsCredit {
				t.Errorf("sendsCredit %t: error is %v, expected net.ErrClosed only without credit", sendsCredit, err)
			}
		})
	}
}

func TestRefusalWaitsForCreditUntilMaxRefusalAge(t *testing.T) {
	runWithConn(t, func(_ *testing.T, _ *Conn, caller, server *endpoint) {
		consumeWindow(caller, server, 0)
		caller.sendLookup(3)
		time.Sleep(maxRefusalAge - expiryInterval)
		caller.requireFrames()
		time.Sleep(expiryInterval)
		caller.requireFrames("HEADERS 3 429 1 END")
	})
}
