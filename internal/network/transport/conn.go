package transport

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// keepaliveLength in a frame's length prefix marks a frame without a message.
	keepaliveLength   = math.MaxUint32
	keepaliveInterval = 500 * time.Millisecond
	// idleTimeout ends a connection whose peer sends nothing, which avoids
	// waiting for TCP's retransmission backoff after a partition.
	idleTimeout = 4 * time.Second
	bufferSize  = 64 << 10
)

// ErrQueueFull is the cause of a connection that was closed because its peer
// did not read fast enough.
var ErrQueueFull = errors.New("send queue is full")

// Conn is a connection that carries length-prefixed frames. Any goroutine may
// send; only one may receive. Frames arrive in order, or the connection ends.
type Conn struct {
	tlsConn *tls.Conn
	reader  *bufio.Reader
	lane    Lane
	peerKey ed25519.PublicKey

	ctx    context.Context
	cancel context.CancelCauseFunc

	enqueued chan struct{}
	dequeued chan struct{}

	mutex       sync.Mutex // guards the fields below
	queue       [][]byte
	queuedBytes int
}

// newConn wraps a connection whose handshake is complete. The connection ends
// with ctx.
func newConn(ctx context.Context, tlsConn *tls.Conn) *Conn {
	state := tlsConn.ConnectionState()
	c := &Conn{
		tlsConn:  tlsConn,
		reader:   bufio.NewReaderSize(idleReader{tlsConn}, bufferSize),
		lane:     Lane(state.NegotiatedProtocol),
		peerKey:  state.PeerCertificates[0].PublicKey.(ed25519.PublicKey),
		enqueued: make(chan struct{}, 1),
		dequeued: make(chan struct{}, 1),
	}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	// Closing the TCP connection, unlike the TLS one, never blocks on a write.
	context.AfterFunc(c.ctx, func() { _ = tlsConn.NetConn().Close() })
	go func() { c.cancel(c.writeFrames()) }()
	return c
}

// Lane returns the negotiated lane.
func (c *Conn) Lane() Lane { return c.lane }

// PeerKey returns the key that the peer authenticated with.
func (c *Conn) PeerKey() ed25519.PublicKey { return c.peerKey }

// Context returns a context that ends with the connection; its cause says why.
func (c *Conn) Context() context.Context { return c.ctx }

// Close ends the connection and discards queued frames.
func (c *Conn) Close() { c.cancel(net.ErrClosed) }

// QueuedBytes returns the size of the frames that are not yet written.
func (c *Conn) QueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

// Marshal encodes message as a frame for SendFrame. It panics if a string field
// is not valid UTF-8, which is the only way for encoding to fail.
func Marshal(message proto.Message) []byte {
	frame, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("transport: marshal %T: %v", message, err))
	}
	return frame
}

// Send encodes message and passes it to SendFrame.
func (c *Conn) Send(message proto.Message) { c.SendFrame(Marshal(message)) }

// SendFrame queues frame without blocking; the caller must not modify it
// afterwards. A full queue or an oversized frame ends the connection, which the
// receiving goroutine observes.
func (c *Conn) SendFrame(frame []byte) {
	if len(frame) > c.lane.MaxFrameSize() {
		c.cancel(fmt.Errorf("outgoing frame has %d bytes, the limit of %s is %d", len(frame), c.lane, c.lane.MaxFrameSize()))
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	if c.queuedBytes+queueCost(frame) > c.lane.getMaxQueuedBytes() {
		c.queue = nil
		c.cancel(ErrQueueFull)
		return
	}
	c.queue = append(c.queue, frame)
	c.queuedBytes += queueCost(frame)
	sendSignal(c.enqueued)
}

// queueCost includes the slice header, so that empty frames are bounded too.
func queueCost(frame []byte) int { return len(frame) + 24 }

// SendWait encodes message and passes it to SendFrameWait.
func (c *Conn) SendWait(message proto.Message) error { return c.SendFrameWait(Marshal(message)) }

// SendFrameWait is SendFrame with backpressure: it first waits until at most
// one maximum frame is queued. It returns an error if the connection has ended.
func (c *Conn) SendFrameWait(frame []byte) error {
	for c.QueuedBytes() > c.lane.MaxFrameSize() && c.ctx.Err() == nil {
		select {
		case <-c.dequeued:
		case <-c.ctx.Done():
		}
	}
	c.SendFrame(frame)
	return context.Cause(c.ctx)
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *Conn) writeFrames() error {
	writer := bufio.NewWriterSize(c.tlsConn, bufferSize)
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	var prefix [4]byte
	writeFrame := func(length uint32, frame []byte) {
		// bufio.Writer keeps its first error, which Flush returns.
		binary.BigEndian.PutUint32(prefix[:], length)
		_, _ = writer.Write(prefix[:])
		_, _ = writer.Write(frame)
	}
	var frames [][]byte
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-keepalive.C:
			writeFrame(keepaliveLength, nil)
		case <-c.enqueued:
		}
		c.mutex.Lock()
		frames, c.queue = c.queue, frames[:0]
		c.mutex.Unlock()
		writtenBytes := 0
		for _, frame := range frames {
			writeFrame(uint32(len(frame)), frame)
			writtenBytes += queueCost(frame)
		}
		clear(frames)
		if err := writer.Flush(); err != nil {
			return err
		}
		c.mutex.Lock()
		c.queuedBytes -= writtenBytes
		c.mutex.Unlock()
		sendSignal(c.dequeued)
	}
}

// ReceiveFrame returns the next frame, which the caller owns. Any error ends
// the connection.
func (c *Conn) ReceiveFrame() ([]byte, error) {
	frame, err := c.readFrame()
	if err != nil {
		c.cancel(err)
		return nil, context.Cause(c.ctx)
	}
	return frame, nil
}

func (c *Conn) readFrame() ([]byte, error) {
	var prefix [4]byte
	for {
		if _, err := io.ReadFull(c.reader, prefix[:]); err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(prefix[:])
		if length == keepaliveLength {
			continue
		}
		if int64(length) > int64(c.lane.MaxFrameSize()) {
			return nil, fmt.Errorf("incoming frame has %d bytes, the limit of %s is %d", length, c.lane, c.lane.MaxFrameSize())
		}
		frame := make([]byte, length)
		_, err := io.ReadFull(c.reader, frame)
		return frame, err
	}
}

// Receive decodes the next frame into message. Any error ends the connection.
func (c *Conn) Receive(message proto.Message) error {
	frame, err := c.ReceiveFrame()
	if err != nil {
		return err
	}
	if err := Unmarshal(frame, message); err != nil {
		err = fmt.Errorf("decode %T: %w", message, err)
		c.cancel(err)
		return err
	}
	return nil
}

// idleReader fails a read that receives nothing within idleTimeout.
type idleReader struct{ conn net.Conn }

func (r idleReader) Read(buffer []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	return r.conn.Read(buffer)
}
