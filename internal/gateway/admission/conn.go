package admission

import (
	"bytes"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// RefusalAge limits a caller that ignores Retry-After to one attempt a second for each of its calls.
	RefusalAge = time.Second
	// maxRefusalAge ends the wait for flow-control credit, after which a refusal has no body.
	maxRefusalAge = 5 * time.Second
	// MaxFrameSize must be the server's SETTINGS_MAX_FRAME_SIZE.
	MaxFrameSize = 16 << 10
	// WindowSize must be the server's flow-control window for a connection. It holds more
	// bodies than a connection carries in OverloadWait, so that calls wait here and not in their sender.
	WindowSize = 8 << 20

	// maxBufferSize bounds the input and output that a connection holds. Beyond it, the socket is not read.
	maxBufferSize = 4 * WindowSize
	// maxAnonymousBufferSize replaces maxBufferSize until StartCall.
	maxAnonymousBufferSize = 32 << 10
	// flushTimeout bounds the writing of the output that remains at Close.
	flushTimeout = 2 * time.Second
	// writeTimeout bounds the writing of maxOutputSize bytes. While the caller does not read
	// its socket, the server cannot even reset a stream, and so free its memory.
	writeTimeout = 10 * time.Second
)

// Options configures a Conn.
type Options struct {
	Limiter *Limiter
	Refusal *Refusal
	// A request whose header list exceeds MaxHeaderSize is replaced by one with HeaderSizeField.
	// The server's own limit must not be lower, since it can end the whole connection.
	MaxHeaderSize int
	// Refused and Abandoned count the dropped streams.
	Refused, Abandoned prometheus.Counter
	// OnGrowth is optional. It gets each increase of the buffers that the Conn and the server keep while they are idle.
	OnGrowth func(byteCount int)
}

// Conn is the connection that the HTTP/2 server reads and writes.
type Conn struct {
	net.Conn
	options   Options
	createdAt time.Time
	// readable tells Read that input, readErr or the first waiting stream is new.
	readable chan struct{}
	// expiryTimer belongs to Read.
	expiryTimer *time.Timer
	// writeMeter belongs to Write.
	writeMeter PeakMeter
	goroutines sync.WaitGroup

	mutex sync.Mutex // guards the fields below
	// hasRoom is signalled when the socket may be read, hasOutput when it must be
	// written, and hasFlushed when the server may write.
	hasRoom, hasOutput, hasFlushed sync.Cond
	bufferLimit                    int
	isClosed                       bool
	// isShutdownDue is set from StartShutdown until the server gets its GOAWAY. That must not precede the caller's SETTINGS.
	isShutdownDue, hasSettings bool

	// waiting holds the streams that need a permit, and expired those that await their refusal.
	waiting, expired streamQueue
	// lastOpenedID is the highest stream ID that the caller has opened, and lastForwardedID the highest in input so far.
	lastOpenedID, lastForwardedID uint32
	// lastWait is how long the stream lastForwardedID waited.
	lastWait time.Duration
	// input holds what the server reads next, and readErr follows it.
	input   bytes.Buffer
	readErr error
	// unreadCount is the number of bytes of input that Read returns before it next decides on the waiting streams.
	unreadCount int

	output outputBuffer
	peer   peerState
}

// NewConn takes over socket, from which the client preface has not been read.
func NewConn(socket net.Conn, options Options) *Conn {
	c := &Conn{
		Conn:        socket,
		options:     options,
		createdAt:   time.Now(),
		readable:    make(chan struct{}, 1),
		expiryTimer: time.NewTimer(OverloadWait),
		writeMeter:  PeakMeter{OnGrowth: options.OnGrowth},
		bufferLimit: maxAnonymousBufferSize,
		output:      outputBuffer{window: sendWindow{credit: initialWindowSize}},
		peer:        peerState{streamWindow: initialWindowSize, headerTableSize: initialHeaderTableSize},
	}
	c.hasRoom.L, c.hasOutput.L, c.hasFlushed.L = &c.mutex, &c.mutex, &c.mutex
	c.goroutines.Go(c.readSocket)
	c.goroutines.Go(c.writeSocket)
	return c
}

// StartCall must be called as the handler of an authenticated call starts. It lets the connection buffer
// maxBufferSize bytes, and estimates the call's wait as that of the stream that passed last.
func (c *Conn) StartCall() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bufferLimit = maxBufferSize
	c.hasRoom.Signal()
	return c.lastWait
}

// Close does not block. The socket is closed once the remaining output is written.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	c.isClosed = true
	c.hasRoom.Signal()
	c.hasOutput.Signal()
	c.hasFlushed.Broadcast()
	sendSignal(c.readable)
	return c.SetWriteDeadline(time.Now().Add(flushTimeout))
}

// CloseAndWait returns when the socket is closed.
func (c *Conn) CloseAndWait() {
	_ = c.Close()
	c.goroutines.Wait()
}
