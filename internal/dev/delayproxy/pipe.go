package delayproxy

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// Consecutive reads share a slab, so a small message costs no allocation.
	slabSize    = 256 << 10
	minReadSize = 16 << 10
	// A pipe holds the bytes that it transmits in its delay plus queueDuration,
	// like a TCP window. A receiver that stops reading therefore blocks the sender.
	queueDuration   = 5 * time.Millisecond
	maxWindowRate   = 400 << 20 // bytes per second
	maxQueuedChunks = 8192
)

var slabPool = sync.Pool{New: func() any { return new([slabSize]byte) }}

// chunk is the result of one read. Empty data marks the end of the stream.
type chunk struct {
	data    []byte
	dueTime time.Time
	// finishedSlab is the slab of data, if no later chunk uses it.
	finishedSlab *[slabSize]byte
}

// pipe carries one direction of one connection.
type pipe struct {
	proxy               *Proxy
	gate                *gate
	bottlenecks         []*Bottleneck
	source, destination *net.TCPConn
	chunks              chan chunk
	queuedBytes         atomic.Int64
	written             chan struct{} // signals that queuedBytes decreased
	// reservedBytes is the part of queuedBytes that has passed the bottlenecks.
	reservedBytes int
}

func newPipe(proxy *Proxy, direction Direction, source, destination *net.TCPConn) *pipe {
	return &pipe{
		proxy: proxy, gate: &proxy.gates[direction], bottlenecks: proxy.bottlenecks[direction], source: source, destination: destination,
		chunks: make(chan chunk, maxQueuedChunks), written: make(chan struct{}, 1),
	}
}

// forwardBytes returns when the end of the stream is delivered, the destination fails or
// ctx ends. The opposite pipe reports a failed destination to the source.
func (p *pipe) forwardBytes(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() { p.readChunks(ctx) })
	p.writeChunks(ctx)
	cancel()
	_ = p.source.SetReadDeadline(time.Now())
	reader.Wait()
}

func (p *pipe) getWindow() int64 {
	bytesPerSecond := float64(maxWindowRate)
	for _, bottleneck := range p.bottlenecks {
		if limiter := bottleneck.limiter.Load(); limiter != nil {
			bytesPerSecond = min(bytesPerSecond, float64(limiter.Limit()))
		}
	}
	return int64((p.proxy.getDelay() + queueDuration).Seconds() * bytesPerSecond)
}

// writeBytes waits for a turn at the bottlenecks whenever the last turn's bytes are used up.
func (p *pipe) writeBytes(ctx context.Context, data []byte) error {
	for len(data) > 0 {
		if p.reservedBytes == 0 {
			if err := wait.SleepFor(ctx, p.reserveTurn(len(data))); err != nil {
				return err
			}
		}
		size := min(len(data), p.reservedBytes)
		if _, err := p.destination.Write(data[:size]); err != nil {
			return err
		}
		data, p.reservedBytes = data[size:], p.reservedBytes-size
		p.queuedBytes.Add(-int64(size))
		wait.SendSignal(p.written)
	}
	return nil
}

// reserveTurn sets reservedBytes and returns the wait for them. A turn covers the chunks behind the one with
// chunkSize bytes left. With one chunk in a turn, a stream of small messages would get almost none of a full link.
func (p *pipe) reserveTurn(chunkSize int) (delay time.Duration) {
	p.reservedBytes = chunkSize
	now, turnSize := time.Now(), min(int(p.queuedBytes.Load()), quantumSize)
	for _, bottleneck := range p.bottlenecks {
		if limiter := bottleneck.limiter.Load(); limiter != nil {
			p.reservedBytes = turnSize
			if queueDelay := limiter.ReserveN(now, p.reservedBytes).DelayFrom(now); queueDelay > 0 {
				bottleneck.throttledBytes.Add(int64(p.reservedBytes))
				delay = max(delay, queueDelay)
			}
		}
	}
	return delay
}

func (p *pipe) readChunks(ctx context.Context) {
	var slab *[slabSize]byte
	var unused []byte
	for {
		for p.queuedBytes.Load() > p.getWindow() {
			select {
			case <-p.written:
			case <-ctx.Done():
				return
			}
		}
		if len(unused) < minReadSize {
			slab = slabPool.Get().(*[slabSize]byte)
			unused = slab[:]
		}
		// A TCP read returns either bytes or an error, and any error ends the stream.
		size, _ := p.source.Read(unused)
		next := chunk{data: unused[:size], dueTime: time.Now().Add(p.proxy.getDelay())}
		if unused = unused[size:]; len(unused) < minReadSize {
			next.finishedSlab = slab
		}
		p.queuedBytes.Add(int64(size))
		select {
		case p.chunks <- next:
		case <-ctx.Done():
			return
		}
		if size == 0 {
			return
		}
	}
}

func (p *pipe) writeChunks(ctx context.Context) {
	for {
		var next chunk
		select {
		case next = <-p.chunks:
		case <-ctx.Done():
			return
		}
		if wait.SleepUntil(ctx, next.dueTime) != nil || p.gate.waitUntilOpen(ctx) != nil {
			return
		}
		if len(next.data) == 0 {
			_ = p.destination.CloseWrite()
			return
		}
		if p.writeBytes(ctx, next.data) != nil {
			return
		}
		if next.finishedSlab != nil {
			slabPool.Put(next.finishedSlab)
		}
	}
}
