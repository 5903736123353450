package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/platform/wait"
)

// A frame's prefix is its length, or one of the markers, which have no content.
const (
	prefixSize = 4
	// keepaliveMarker shows that the sender is alive.
	keepaliveMarker = math.MaxUint32
	// stripingMarker, from the listener, allows the dialer to add stripes.
	stripingMarker = math.MaxUint32 - 1
)

const (
	// defaultQueuedFrameCount is the default send queue, in frames of the lane's largest size.
	defaultQueuedFrameCount = 12
	// backpressureBytes keeps the writer supplied while a waiting sender prepares its next frame.
	backpressureBytes = 1 << 20
	// dequeueBytes bounds the frames that an urgent one cannot overtake, besides the last of them.
	dequeueBytes = 32 << 10
	// That bound is at least 1/urgentShareDivisor of the urgent frames just before them, which so cannot starve the others.
	urgentShareDivisor = 4
	// Urgent frames beyond maxOvertakingBytes in the queue overtake nothing, since they saturate the link.
	maxOvertakingBytes = 2 << 20
)

// ErrQueueFull is the cause of a connection that was closed because its peer
// did not read fast enough.
var ErrQueueFull = errors.New("send queue is full")

// Limits bound the resources of one connection. A zero field selects the lane's default.
type Limits struct {
	// MaxFrameSize is the size in bytes of the largest incoming frame.
	MaxFrameSize int
	// MaxQueuedBytes bounds the send queue.
	MaxQueuedBytes int
	// IsSingleSocket refuses further TCP connections from the dialer.
	IsSingleSocket bool
	// OnFrameHeader, if not nil, gets the size in bytes of each incoming frame before
	// its buffer is allocated. It runs on the receiving goroutine.
	OnFrameHeader func(frameSize int)
	// OnEnqueue, if not nil, runs on the sending goroutine after it has queued a frame, if more than dequeueBytes are then queued.
	OnEnqueue func()
}

// Conn carries length-prefixed frames over one or more TCP connections, its
// stripes. Any goroutine may send; only one may receive. Frames of the same priority
// arrive in order, or the connection ends.
type Conn struct {
	lane         Lane
	peerKey      ed25519.PublicKey
	peerInstance Instance
	// roundTrip is the kernel's measurement during the handshake, or 0 if unknown.
	roundTrip time.Duration
	// dialStripes is nil on the listener's side.
	dialStripes func(*Conn)
	// leaveHandshakes removes the first stripe from the listener's handshakeTable. It is nil on the dialer's side.
	leaveHandshakes func()

	ctx    context.Context
	cancel context.CancelCauseFunc

	reader      chunkReader // owned by the receiving goroutine
	isReceiving atomic.Bool
	// isRefused leaves the end of the connection to Refuse.
	isRefused atomic.Bool
	// idleTickCount is the number of keepalive intervals that the receiver has waited for.
	idleTickCount atomic.Int64
	lastReadAt    atomic.Int64 // nanoseconds after processStart
	// intervalBytes counts the payload received in the current keepalive interval.
	intervalBytes atomic.Int64

	// The writer sets isCongested and backlogDuration.
	isCongested     atomic.Bool
	backlogDuration atomic.Int64

	// collectsFrames lets the runnable goroutines queue their frames before a write. The scheduler would otherwise
	// run the writer after each of them. It is for a replica's connection to a signer, whose jobs all wake at one checkpoint.
	collectsFrames atomic.Bool

	enqueued chan struct{}
	dequeued chan struct{}
	// flushTimer wakes the writer for deferred frames.
	flushTimer *time.Timer

	mutex   sync.Mutex // guards the fields below
	limits  Limits
	stripes []*stripe // append-only
	// socketBudget, unless nil, is charged for stripes, and allows grantedStripeCount of them.
	socketBudget       *SocketBudget
	grantedStripeCount int
	// The frames in urgentQueue are sent before those in queue, and those in bulkQueue last. queuedBytes counts all.
	queue, urgentQueue []frameBuffer
	bulkQueue          []bulkFrame
	queuedBytes        int
	// urgentBytes is the size of the urgent frames since the last takeFrames.
	urgentBytes int
	// bulkDelayBytes is the cost of the frames that have overtaken the front of bulkQueue.
	bulkDelayBytes int
	// marker, unless 0, is sent before the queued frames.
	marker uint32
	// flushAt is when flushTimer fires. It is zero unless a deferred frame is queued.
	flushAt time.Time
}

// newConn starts a connection on its first stripe. The connection ends with ctx.
func (i *Identity) newConn(ctx context.Context, first *stripe, dialStripes func(*Conn)) *Conn {
	c := &Conn{
		lane:         first.getLane(),
		dialStripes:  dialStripes,
		peerKey:      first.getPeerKey(),
		peerInstance: readInstance(first.tlsConn.ConnectionState().PeerCertificates[0]),
		roundTrip:    i.measureRoundTrip(first.socket),
		enqueued:     make(chan struct{}, 1),
		dequeued:     make(chan struct{}, 1),
		flushTimer:   time.NewTimer(math.MaxInt64),
	}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.reader = chunkReader{conn: c, current: first, arrivals: make(chan *stripe, maxStripeCount)}
	c.SetLimits(Limits{})
	c.recordRead(0)
	c.stripes = []*stripe{first}
	context.AfterFunc(c.ctx, first.closeSocket)
	go func() {
		// A keepalive after a refusal fails, and Refuse must still wait for the dialer.
		if err := (&chunkWriter{conn: c}).writeFrames(); !c.isRefused.Load() {
			c.cancel(err)
		}
	}()
	go c.monitorLiveness()
	return c
}

// SetLimits replaces the connection's limits. A handler calls it before its
// first Receive, and may call it again later.
func (c *Conn) SetLimits(limits Limits) {
	limits.MaxFrameSize = cmp.Or(limits.MaxFrameSize, c.lane.GetMaxFrameSize())
	limits.MaxQueuedBytes = cmp.Or(limits.MaxQueuedBytes, defaultQueuedFrameCount*c.lane.GetMaxFrameSize())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limits = limits
}

func (c *Conn) getLimits() Limits {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.limits
}

// GetLane returns the negotiated lane.
func (c *Conn) GetLane() Lane { return c.lane }

// GetPeerKey returns the key that the peer authenticated with.
func (c *Conn) GetPeerKey() ed25519.PublicKey { return c.peerKey }

// GetPeerInstance returns what the dialer of an accepted connection on LaneClient states about itself.
func (c *Conn) GetPeerInstance() Instance { return c.peerInstance }

// Context returns a context that ends with the connection; its cause says why.
func (c *Conn) Context() context.Context { return c.ctx }

// Close ends the connection and discards queued frames.
func (c *Conn) Close() { c.cancel(net.ErrClosed) }

// GetQueuedBytes returns the size of the frames that are not yet written.
func (c *Conn) GetQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

// GetBacklogDuration returns the time for which the writer has sent without emptying the queue. It stays near
// 0 for frames that wait only for a processor, because the writer then empties the queue as soon as it runs.
func (c *Conn) GetBacklogDuration() time.Duration { return time.Duration(c.backlogDuration.Load()) }

// IsCongested reports whether the connection has recently overflowed a queue of its path.
func (c *Conn) IsCongested() bool { return c.isCongested.Load() }

// Marshal encodes message as a frame for SendFrame. It panics if a string field
// is not valid UTF-8, which is the only way for encoding to fail.
func Marshal(message proto.Message) []byte { return encodeMessage(message, allocateBuffer).data }

func encodeMessage(message proto.Message, obtainBuffer func(size int) frameBuffer) (frame frameBuffer) {
	frame = obtainBuffer(proto.Size(message))
	var err error
	if frame.data, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(frame.data[:0], message); err != nil {
		panic(fmt.Sprintf("transport: marshal %T: %v", message, err))
	}
	return frame
}

// Send is SendFrame for the encoding of message.
func (c *Conn) Send(message proto.Message) { c.SendDeferred(message, 0) }

// SendFrame queues frame without blocking; the caller must not modify it
// afterwards. A full queue or an oversized frame ends the connection, which the
// receiving goroutine observes.
func (c *Conn) SendFrame(frame []byte) { c.SendDeferredFrame(frame, 0) }

// SendUrgentFrame is SendFrame, but frame may overtake earlier frames that are not urgent. The frame is dropped if
// isObsolete returns true when the writer reaches it. isObsolete may be nil, and must neither block nor use c.
func (c *Conn) SendUrgentFrame(frame []byte, isObsolete func() bool) {
	c.enqueueFrame(frame, 0, func() {
		if c.urgentBytes += len(frame); c.urgentBytes > maxOvertakingBytes {
			c.urgentQueue = append(c.urgentQueue, c.queue...)
			c.queue = removeFrames(c.queue, len(c.queue))
		}
		c.urgentQueue = append(c.urgentQueue, frameBuffer{data: frame, isObsolete: isObsolete})
	})
}

// enqueueFrame calls insertFrame with the mutex held, if frame is within the connection's limits.
func (c *Conn) enqueueFrame(frame []byte, maxDelay time.Duration, insertFrame func()) {
	if len(frame) > c.lane.GetMaxFrameSize() {
		c.cancel(fmt.Errorf("outgoing frame has %d bytes, the limit of %s is %d", len(frame), c.lane, c.lane.GetMaxFrameSize()))
		return
	}
	if onEnqueue := c.appendFrame(frame, maxDelay, insertFrame); onEnqueue != nil {
		onEnqueue()
	}
}

// appendFrame returns Limits.OnEnqueue if that must run.
func (c *Conn) appendFrame(frame []byte, maxDelay time.Duration, insertFrame func()) (onEnqueue func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	if c.queuedBytes+getQueueCost(frame) > c.limits.MaxQueuedBytes {
		c.queue, c.urgentQueue, c.bulkQueue = nil, nil, nil
		c.cancel(ErrQueueFull)
		return nil
	}
	insertFrame()
	c.queuedBytes += getQueueCost(frame)
	c.wakeWriter(maxDelay)
	if c.queuedBytes <= dequeueBytes {
		return nil
	}
	return c.limits.OnEnqueue
}

// takeFrames appends the urgent frames to frames, then others up to dequeueBytes or their share, and at most one bulk frame.
// They remain part of queuedBytes, with cost.
func (c *Conn) takeFrames(frames []frameBuffer) (taken []frameBuffer, cost int, marker uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropObsoleteFrames()
	for _, frame := range c.urgentQueue {
		cost += getQueueCost(frame.data)
	}
	count, costLimit := 0, cost+max(dequeueBytes, cost/urgentShareDivisor)
	for ; count < len(c.queue) && cost < costLimit; count++ {
		cost += getQueueCost(c.queue[count].data)
	}
	taken, marker = append(append(frames, c.urgentQueue...), c.queue[:count]...), c.marker
	c.urgentQueue, c.queue, c.marker = removeFrames(c.urgentQueue, len(c.urgentQueue)), removeFrames(c.queue, count), 0
	c.urgentBytes = 0
	c.stopFlushTimer()
	taken, bulkCost := c.takeBulkFrame(taken, cost)
	return taken, cost + bulkCost, marker
}

// removeFrames removes the first count frames. An emptied queue keeps its backing array.
func removeFrames(queue []frameBuffer, count int) []frameBuffer {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}

// getQueueCost includes the element of the queue, so that empty frames are bounded too.
func getQueueCost(frame []byte) int { return len(frame) + 32 }

// SendWait encodes message and passes it to SendFrameWait.
func (c *Conn) SendWait(message proto.Message) error { return c.SendFrameWait(Marshal(message)) }

// SendFrameWait is SendFrame with backpressure: it first waits until at most
// backpressureBytes are queued, and frame fits. It returns an error if the connection has ended.
func (c *Conn) SendFrameWait(frame []byte) error {
	threshold := min(backpressureBytes, max(c.getLimits().MaxQueuedBytes-getQueueCost(frame), 0))
	for c.GetQueuedBytes() > threshold && c.ctx.Err() == nil {
		select {
		case <-c.dequeued:
		case <-c.ctx.Done():
		}
	}
	c.SendFrame(frame)
	return context.Cause(c.ctx)
}

// sendMarker queues marker. Any marker serves as a keepalive, so one slot suffices.
func (c *Conn) sendMarker(marker uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.marker != stripingMarker {
		c.marker = marker
	}
	wait.SendSignal(c.enqueued)
}

// ReceiveFrame returns the next frame, which the caller owns. Any error ends
// the connection.
func (c *Conn) ReceiveFrame() ([]byte, error) {
	frame, err := c.receiveFrame(allocateBuffer)
	return frame.data, err
}

func (c *Conn) receiveFrame(obtainBuffer func(size int) frameBuffer) (frameBuffer, error) {
	c.allowStripes()
	c.isReceiving.Store(true)
	defer c.isReceiving.Store(false)
	frame, err := c.readFrame(obtainBuffer)
	if err != nil {
		c.cancel(err)
		return frameBuffer{}, context.Cause(c.ctx)
	}
	return frame, nil
}

func (c *Conn) readFrame(obtainBuffer func(size int) frameBuffer) (frameBuffer, error) {
	var prefix [prefixSize]byte
	for {
		if _, err := io.ReadFull(&c.reader, prefix[:]); err != nil {
			return frameBuffer{}, err
		}
		switch length := binary.BigEndian.Uint32(prefix[:]); length {
		case keepaliveMarker:
		case stripingMarker:
			c.startStripes()
		default:
			limits := c.getLimits()
			if int64(length) > int64(limits.MaxFrameSize) {
				return frameBuffer{}, fmt.Errorf("incoming frame has %d bytes, the limit of this %s connection is %d", length, c.lane, limits.MaxFrameSize)
			}
			if limits.OnFrameHeader != nil {
				limits.OnFrameHeader(int(length))
			}
			frame := obtainBuffer(int(length))
			_, err := io.ReadFull(&c.reader, frame.data)
			return frame, err
		}
	}
}

// Receive decodes the next frame into message. Any error ends the connection.
func (c *Conn) Receive(message proto.Message) error {
	frame, err := c.receiveFrame(borrowBuffer)
	if err != nil {
		return err
	}
	defer frame.releaseBuffer() // Unmarshal copies what message retains.
	if err := Unmarshal(frame.data, message); err != nil {
		err = fmt.Errorf("decode %T: %w", message, err)
		c.cancel(err)
		return err
	}
	return nil
}
