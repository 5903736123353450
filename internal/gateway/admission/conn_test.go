package admission

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/purlane/custody/test/assert"
)

const (
	refusalBody    = "overloaded"
	testHeaderSize = 32 << 10
)

// newTestOptions returns options whose Limiter has no permit.
func newTestOptions() Options {
	return Options{
		Limiter:       NewLimiter(),
		Refusal:       NewRefusal(http.StatusTooManyRequests, http.Header{"Retry-After": {"1"}}, []byte(refusalBody)),
		MaxHeaderSize: testHeaderSize,
		Refused:       prometheus.NewCounter(prometheus.CounterOpts{Name: "refused"}),
		Abandoned:     prometheus.NewCounter(prometheus.CounterOpts{Name: "abandoned"}),
	}
}

// An endpoint is the caller or the server, at the level of frames.
type endpoint struct {
	*http2.Framer
	t       *testing.T
	socket  net.Conn
	block   bytes.Buffer
	encoder *hpack.Encoder

	mutex    sync.Mutex
	received []string
	readErr  error
}

func startEndpoint(t *testing.T, socket net.Conn) *endpoint {
	e := &endpoint{Framer: http2.NewFramer(socket, socket), t: t, socket: socket}
	e.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableSize, nil)
	e.SetMaxReadFrameSize(MaxFrameSize)
	e.encoder = hpack.NewEncoder(&e.block)
	go func() {
		for err := error(nil); err == nil; {
			var frame http2.Frame
			frame, err = e.ReadFrame()
			e.mutex.Lock()
			e.readErr = err
			if err == nil {
				e.received = append(e.received, describeFrame(frame))
			}
			e.mutex.Unlock()
		}
	}()
	return e
}

func describeFrame(frame http2.Frame) string {
	words := []string{frame.Header().Type.String(), fmt.Sprint(frame.Header().StreamID)}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		for _, field := range frame.Fields {
			words = append(words, field.Value)
		}
		if frame.StreamEnded() {
			words = append(words, "END")
		}
	case *http2.DataFrame:
		words = append(words, string(frame.Data()))
	case *http2.WindowUpdateFrame:
		words = append(words, fmt.Sprint(frame.Increment))
	case *http2.RSTStreamFrame:
		words = append(words, frame.ErrCode.String())
	case *http2.GoAwayFrame:
		words = append(words, frame.ErrCode.String())
	}
	return strings.Join(words, " ")
}

// requireFrames compares the frames received since its last call.
func (e *endpoint) requireFrames(expected ...string) {
	e.t.Helper()
	synctest.Wait()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !slices.Equal(e.received, expected) {
		e.t.Fatalf("received frames %.100q, expected %.100q", e.received, expected)
	}
	e.received = nil
}

func (e *endpoint) encodeRequest(method, path string) []byte {
	e.block.Reset()
	assert.RequireNoError(e.t, e.encoder.WriteField(hpack.HeaderField{Name: ":method", Value: method}))
	assert.RequireNoError(e.t, e.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: path}))
	return e.block.Bytes()
}

func (e *endpoint) sendHeaders(id uint32, method, path string) {
	assert.RequireNoError(e.t, e.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: e.encodeRequest(method, path), EndHeaders: true}))
}

func (e *endpoint) sendCall(id uint32, path string) {
	e.sendHeaders(id, http.MethodPost, path)
	assert.RequireNoError(e.t, e.WriteData(id, true, []byte("body")))
}

// runWithConn runs test with a virtual clock, after the exchange of prefaces.
func runWithConn(t *testing.T, test func(t *testing.T, conn *Conn, caller, server *endpoint)) {
	synctest.Test(t, func(t *testing.T) {
		callerSocket, socket := net.Pipe()
		conn := NewConn(socket, newTestOptions())
		defer conn.CloseAndWait()
		assert.RequireValue(io.WriteString(callerSocket, http2.ClientPreface))
		assert.RequireValue(io.ReadFull(conn, make([]byte, len(http2.ClientPreface))))
		caller, server := startEndpoint(t, callerSocket), startEndpoint(t, conn)
		assert.RequireNoError(t, server.WriteSettings())
		caller.requireFrames("SETTINGS 0")
		test(t, conn, caller, server)
	})
}

func TestOnlyNewStreamsWaitForPermits(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		caller.sendHeaders(1, http.MethodPost, "/a")
		caller.sendCall(3, "/b")
		assert.RequireNoError(t, caller.WritePing(false, [8]byte{}))
		server.requireFrames("PING 0")
		conn.options.Limiter.addPermits(1)
		server.requireFrames("HEADERS 1 POST /a")
		assert.RequireNoError(t, caller.WriteData(1, false, []byte("late")))
		assert.RequireNoError(t, caller.WriteRSTStream(1, http2.ErrCodeCancel))
		server.requireFrames("DATA 1 late", "RST_STREAM 1 CANCEL")
		conn.options.Limiter.RecordSuccess(1, 0)
		server.requireFrames("HEADERS 3 POST /b", "DATA 3 body")
	})
}

func TestResetStreamIsDroppedAndItsCreditReturned(t *testing.T) {
	for _, age := range []time.Duration{0, OverloadWait + expiryInterval} {
		runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
			conn.options.Limiter.recordExpiry()
			caller.sendCall(1, "/indexed")
			time.Sleep(age)
			caller.sendCall(3, "/indexed") // Its path refers to the header block of stream 1.
			caller.sendCall(5, "/other")
			assert.RequireNoError(t, caller.WriteRSTStream(1, http2.ErrCodeCancel))
			caller.requireFrames("WINDOW_UPDATE 0 4")
			conn.options.Limiter.addPermits(2)
			time.Sleep(2 * RefusalAge)
			server.requireFrames("HEADERS 3 POST /indexed", "DATA 3 body", "HEADERS 5 POST /other", "DATA 5 body")
			caller.requireFrames()
		})
	}
}

func TestExpiredStreamIsRefusedAndNeverForwarded(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		conn.options.Limiter.recordExpiry()
		assert.RequireNoError(t, caller.WriteWindowUpdate(0, 80))
		server.requireFrames("WINDOW_UPDATE 0 80")
		caller.sendCall(1, "/a")
		caller.sendHeaders(3, http.MethodPost, "/upload")
		time.Sleep(OverloadWait)
		caller.requireFrames("WINDOW_UPDATE 0 4")
		conn.options.Limiter.addPermits(2)
		time.Sleep(RefusalAge - OverloadWait)
		caller.requireFrames("HEADERS 1 429 1", "DATA 1 overloaded", "HEADERS 3 429 1", "DATA 3 overloaded", "RST_STREAM 3 NO_ERROR")
		assert.RequireNoError(t, caller.WriteDataPadded(3, false, []byte("late"), make([]byte, 2)))
		assert.RequireNoError(t, caller.WriteRSTStream(3, http2.ErrCodeCancel))
		caller.requireFrames("WINDOW_UPDATE 0 7")
		assert.RequireNoError(t, caller.WriteWindowUpdate(0, 8))
		assert.RequireNoError(t, caller.WriteWindowUpdate(0, 18))
		server.requireFrames("WINDOW_UPDATE 0 6") // The two bodies took the rest.
	})
}

func TestOnlyAnExpiryShortensTheWaitOfABurst(t *testing.T) {
	runWithConn(t, func(_ *testing.T, conn *Conn, caller, server *endpoint) {
		sendDelayedCall := func(id uint32) {
			caller.sendHeaders(id, http.MethodGet, "/")
			time.Sleep(RefusalAge - expiryInterval)
			conn.options.Limiter.addPermits(1)
			time.Sleep(expiryInterval)
			conn.options.Limiter.takePermit()
		}
		sendDelayedCall(1)
		server.requireFrames("HEADERS 1 GET /")

		caller.sendHeaders(3, http.MethodGet, "/")
		time.Sleep(RefusalAge)
		caller.requireFrames("HEADERS 3 429 1", "DATA 3 overloaded", "RST_STREAM 3 NO_ERROR")
		sendDelayedCall(5)
		caller.requireFrames("HEADERS 5 429 1", "DATA 5 overloaded", "RST_STREAM 5 NO_ERROR")

		time.Sleep(overloadMemory)
		sendDelayedCall(7)
		server.requireFrames("HEADERS 7 GET /")
	})
}

func TestCallerThatLeavesShortensNoOtherWait(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		const expectedWait = RefusalAge - expiryInterval
		caller.sendHeaders(1, http.MethodGet, "/a")
		caller.sendHeaders(3, http.MethodGet, "/b")
		time.Sleep(OverloadWait + expiryInterval)
		assert.RequireNoError(t, caller.WriteRSTStream(1, http2.ErrCodeCancel))
		time.Sleep(expectedWait - OverloadWait - expiryInterval)
		conn.options.Limiter.addPermits(1)
		server.requireFrames("HEADERS 3 GET /b")
		if waited := conn.StartCall(); waited != expectedWait {
			t.Errorf("StartCall returned %s, expected %s", waited, expectedWait)
		}
	})
}

func TestLargeUploadIsNotInterrupted(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		conn.StartCall()
		caller.sendHeaders(1, http.MethodPost, "/")
		data := strings.Repeat("x", minUploadSize/2)
		for range 2 {
			assert.RequireNoError(t, caller.WriteData(1, false, []byte(data)))
		}
		time.Sleep(RefusalAge)
		caller.requireFrames()
		server.requireFrames("HEADERS 1 POST /", "DATA 1 "+data, "DATA 1 "+data)
	})
}

func TestRefusalsFollowThePrefaceAndPrecedeOtherOutput(t *testing.T) {
	preface, reset := appendFrame(nil, http2.FrameSettings, 0, 0, nil), appendIntegerFrame(nil, http2.FrameRSTStream, 1, 0)
	output := outputBuffer{serverBytes: slices.Clone(preface), boundary: len(preface), ownFrames: []byte("refusal")}
	frames := output.moveFrames(nil)
	output.serverBytes, output.boundary = slices.Clone(reset), len(reset)
	if frames = output.moveFrames(frames); string(frames) != string(preface)+"refusal"+string(reset) {
		t.Errorf("output is %q, expected the preface, the refusal and the reset", frames)
	}
}

func TestRefusalOmitsABodyThatTheCallerCannotTake(t *testing.T) {
	for method, streamWindow := range map[string]uint32{http.MethodHead: 100, http.MethodGet: 9} {
		runWithConn(t, func(t *testing.T, _ *Conn, caller, _ *endpoint) {
			assert.RequireNoError(t, caller.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow}))
			assert.RequireNoError(t, caller.WriteWindowUpdate(0, 1000))
			caller.sendHeaders(1, method, "/")
			time.Sleep(RefusalAge)
			caller.requireFrames("HEADERS 1 429 1 END", "RST_STREAM 1 NO_ERROR")
		})
	}
}

func TestRefusalConfirmsASmallerHeaderTable(t *testing.T) {
	frames := newTestOptions().Refusal.appendFrames(nil, &stream{id: 1}, RefusalAge, &peerState{headerTableSize: 1337}, new(sendWindow))
	// The integer is the example of RFC 7541, section C.1.2.
	if expected := []byte{0x3f, 0x9a, 0x0a}; !bytes.HasPrefix(frames[frameHeaderSize:], expected) {
		t.Errorf("header block is %x, expected the prefix %x", frames[frameHeaderSize:], expected)
	}
}

func TestRefusalNeverInterruptsAHeaderBlock(t *testing.T) {
	block := appendField(nil, ":status", "200")
	response := appendFrame(nil, http2.FrameHeaders, 0, 1, block[:3])
	response = appendFrame(response, http2.FrameContinuation, http2.FlagHeadersEndHeaders, 1, block[3:])
	for offset := range response {
		runWithConn(t, func(_ *testing.T, conn *Conn, caller, _ *endpoint) {
			caller.sendHeaders(3, http.MethodGet, "/")
			assert.RequireValue(conn.Write(response[:offset]))
			time.Sleep(RefusalAge)
			caller.requireFrames("HEADERS 3 429 1", "DATA 3 overloaded", "RST_STREAM 3 NO_ERROR")
			assert.RequireValue(conn.Write(response[offset:]))
			conn.CloseAndWait()
			caller.requireFrames("HEADERS 1 200")
		})
	}
}

func TestGoAwayFollowsTheWaitingStreams(t *testing.T) {
	runWithConn(t, func(t *testing.T, _ *Conn, caller, server *endpoint) {
		caller.sendCall(1, "/a")
		assert.RequireNoError(t, caller.WriteGoAway(0, http2.ErrCodeNo, nil))
		server.requireFrames("HEADERS 1 POST /a", "DATA 1 body", "GOAWAY 0 NO_ERROR")
	})
}

func TestShutdownFollowsTheSettingsAndTheWaitingStreams(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		conn.StartShutdown()
		caller.sendCall(1, "/a")
		server.requireFrames()
		assert.RequireNoError(t, caller.WriteSettings())
		server.requireFrames("SETTINGS 0", "HEADERS 1 POST /a", "DATA 1 body", "GOAWAY 0 NO_ERROR")
	})
}

func TestHeaderBlockSpansFrames(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		conn.options.Limiter.addPermits(1)
		path := strings.Repeat("/a", 10000)
		block := caller.encodeRequest(http.MethodGet, path)
		first := http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:9], EndStream: true, PadLength: 3, Priority: http2.PriorityParam{Weight: 7}}
		assert.RequireNoError(t, caller.WriteHeaders(first))
		assert.RequireNoError(t, caller.WriteContinuation(1, true, block[9:]))
		server.requireFrames("HEADERS 1 GET " + path + " END")
	})
}

func TestInvalidHeaderBlockIsAConnectionError(t *testing.T) {
	const indexedPath = 0x84
	for code, block := range map[http2.ErrCode][]byte{
		http2.ErrCodeCompression: {0xff, 0x7f},
		http2.ErrCodeProtocol:    bytes.Repeat([]byte{indexedPath}, MaxFrameSize),
	} {
		runWithConn(t, func(t *testing.T, _ *Conn, caller, server *endpoint) {
			assert.RequireNoError(t, caller.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block, EndHeaders: true}))
			server.requireFrames()
			caller.requireFrames("GOAWAY 0 " + code.String())
			if !errors.Is(server.readErr, io.EOF) {
				t.Errorf("the server read error %v, expected EOF", server.readErr)
			}
		})
	}
}

func TestBufferedInputIsBounded(t *testing.T) {
	for limit, isAuthenticated := range map[int]bool{maxAnonymousBufferSize: false, maxBufferSize: true} {
		runWithConn(t, func(t *testing.T, conn *Conn, caller, _ *endpoint) {
			conn.options.Limiter.recordExpiry()
			if isAuthenticated {
				conn.StartCall()
			}
			caller.sendHeaders(1, http.MethodPost, "/")
			assert.RequireNoError(t, caller.socket.SetWriteDeadline(time.Now().Add(OverloadWait/2)))
			sentSize := 0
			for data := make([]byte, 1000); sentSize <= limit && caller.WriteData(1, false, data) == nil; {
				sentSize += len(data)
			}
			if sentSize < limit/4 || sentSize > limit {
				t.Errorf("%d bytes were read, expected %d to %d", sentSize, limit/4, limit)
			}
			// The expiry of the stream makes room.
			assert.RequireNoError(t, caller.socket.SetWriteDeadline(time.Now().Add(OverloadWait)))
			caller.sendCall(3, "/")
		})
	}
}

func TestUnreadOutputBlocksTheServerUntilClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, socket := net.Pipe()
		conn := NewConn(socket, newTestOptions())
		time.AfterFunc(time.Second, func() { _ = conn.Close() })
		writtenSize := 0
		for framer := http2.NewFramer(conn, nil); framer.WriteData(1, false, make([]byte, 1000)) == nil; {
			writtenSize += 1000
			if writtenSize > 3*maxOutputSize {
				t.Fatalf("Write accepted %d bytes that the caller has not read", writtenSize)
			}
		}
		conn.CloseAndWait()
	})
}

func TestCallerThatDoesNotReadItsSocketIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, socket := net.Pipe()
		conn := NewConn(socket, newTestOptions())
		defer conn.CloseAndWait()
		assert.RequireNoError(t, http2.NewFramer(conn, nil).WriteSettings())
		time.Sleep(writeTimeout + time.Second)
		if _, err := conn.Write(nil); !errors.Is(err, net.ErrClosed) {
			t.Errorf("error is %v, expected net.ErrClosed", err)
		}
	})
}

func TestOversizedHeaderListFailsOnlyItsStream(t *testing.T) {
	runWithConn(t, func(_ *testing.T, conn *Conn, caller, server *endpoint) {
		caller.sendCall(1, "/before")
		block := slices.Concat(appendField(nil, "padding", strings.Repeat("a", testHeaderSize)), caller.encodeRequest(http.MethodPost, "/indexed"), appendField(appendField(nil, "authorization", "token"), "expect", "100-continue"))
		frames := appendFrame(nil, http2.FrameHeaders, 0, 3, block[:MaxFrameSize])
		frames = appendFrame(frames, http2.FrameContinuation, 0, 3, block[MaxFrameSize:2*MaxFrameSize])
		assert.RequireValue(caller.socket.Write(appendFrame(frames, http2.FrameContinuation, http2.FlagHeadersEndHeaders, 3, block[2*MaxFrameSize:])))
		assert.RequireValue(caller.socket.Write(appendFrame(nil, http2.FrameData, 0, 3, []byte("late"))))
		caller.sendCall(5, "/indexed") // Its path refers to the replaced block.
		conn.options.Limiter.addPermits(3)
		server.requireFrames("HEADERS 1 POST /before", "DATA 1 body", "HEADERS 3 POST https / token 100-continue 32995", "DATA 3 late", "HEADERS 5 POST /indexed", "DATA 5 body")
		caller.requireFrames()
	})
}

func TestStandingQueueBelowTheWaitLimitIsServed(t *testing.T) {
	runWithConn(t, func(_ *testing.T, conn *Conn, caller, server *endpoint) {
		time.Sleep(time.Minute) // Idle time is not a wait.
		caller.sendLookup(1)
		for id := uint32(1); id < 20; id += 2 {
			time.Sleep(RefusalAge/2 - time.Millisecond)
			caller.sendLookup(id + 2)
			conn.options.Limiter.addPermits(1)
			server.requireFrames(fmt.Sprintf("HEADERS %d GET / END", id))
		}
		caller.requireFrames()
	})
}

func TestAbandonedCallsCauseNoRefusal(t *testing.T) {
	runWithConn(t, func(t *testing.T, conn *Conn, caller, server *endpoint) {
		for id := uint32(1); id < 200; id += 2 {
			caller.sendLookup(id)
			time.Sleep(OverloadWait + expiryInterval)
			assert.RequireNoError(t, caller.WriteRSTStream(id, http2.ErrCodeCancel))
		}
		caller.sendLookup(201)
		conn.options.Limiter.addPermits(1)
		server.requireFrames("HEADERS 201 GET / END")
		time.Sleep(maxRefusalAge)
		caller.requireFrames()
	})
}

func TestInputThatTheServerHasNotReadIsBoundedAndKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer, socket := net.Pipe()
		conn := NewConn(socket, newTestOptions())
		defer conn.CloseAndWait()
		conn.StartCall()
		input := []byte(http2.ClientPreface)
		for index := 0; len(input) < maxBufferSize+1<<20; index++ {
			input = appendFrame(input, http2.FrameData, 0, 1, bytes.Repeat([]byte{byte(index)}, MaxFrameSize))
		}
		assert.RequireNoError(t, peer.SetWriteDeadline(time.Now().Add(time.Second)))
		sentSize, _ := peer.Write(input)
		if sentSize < maxBufferSize || sentSize > maxBufferSize+frameHeaderSize+MaxFrameSize {
			t.Errorf("%d bytes were read ahead, expected %d and at most one more frame", sentSize, maxBufferSize)
		}
		assert.RequireNoError(t, peer.Close())
		if received := assert.RequireValue(io.ReadAll(conn)); !bytes.Equal(received, input[:sentSize]) {
			t.Errorf("the %d bytes received differ from the %d bytes sent", len(received), sentSize)
		}
	})
}
