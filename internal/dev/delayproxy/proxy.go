// Package delayproxy is a TCP proxy that emulates a wide-area link: it delays
// both directions, and can limit the bandwidth of either or blackhole it.
package delayproxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// connectTimeout ends a connection that a blackhole keeps from its target.
const connectTimeout = 10 * time.Second

// Direction is one of the two directions of a link.
type Direction int

// The directions. Upstream is from the dialer to the target.
const (
	Upstream Direction = iota
	Downstream
)

// Proxy forwards every connection on its listener to one target address. Its
// methods are safe for concurrent use, and also affect existing connections.
type Proxy struct {
	listener    net.Listener
	target      string
	roundTrip   atomic.Int64 // time.Duration
	gates       [2]gate      // by Direction
	bottlenecks Bottlenecks
	cancel      context.CancelFunc
	workers     sync.WaitGroup
}

// Listen starts a proxy from address to target, with no delay.
func Listen(address, target string, bottlenecks Bottlenecks) (*Proxy, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	proxy := &Proxy{listener: listener, target: target, bottlenecks: bottlenecks, cancel: cancel}
	proxy.workers.Go(func() { proxy.acceptConnections(ctx) })
	return proxy, nil
}

// GetAddress returns the address that the proxy listens on.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// SetRoundTrip delays each direction by half of roundTrip from now on. Bytes
// keep their order when the delay shrinks.
func (p *Proxy) SetRoundTrip(roundTrip time.Duration) { p.roundTrip.Store(int64(roundTrip)) }

// SetBlackholed stops or resumes delivery in direction. As with lost packets
// under TCP, neither side sees an error or a close, no connection can be
// established, and delivery resumes without a gap.
func (p *Proxy) SetBlackholed(direction Direction, isBlackholed bool) {
	p.gates[direction].setClosed(isBlackholed)
}

// Close closes the listener and all connections, and waits for their goroutines.
func (p *Proxy) Close() {
	p.cancel()
	p.listener.Close()
	p.workers.Wait()
}

func (p *Proxy) getDelay() time.Duration { return time.Duration(p.roundTrip.Load()) / 2 }

func (p *Proxy) acceptConnections(ctx context.Context) {
	for ctx.Err() == nil {
		dialer, err := p.listener.Accept()
		if err != nil {
			// Other than by Close, Accept fails only while a resource is exhausted.
			_ = wait.SleepFor(ctx, 10*time.Millisecond)
			continue
		}
		p.workers.Go(func() { p.forwardConnection(ctx, dialer.(*net.TCPConn)) })
	}
}

func (p *Proxy) forwardConnection(ctx context.Context, dialer *net.TCPConn) {
	defer dialer.Close()
	target, err := p.dialTarget(ctx)
	if err != nil {
		return
	}
	defer target.Close()
	stop := context.AfterFunc(ctx, func() {
		dialer.Close()
		target.Close()
	})
	defer stop()
	var pipes sync.WaitGroup
	pipes.Go(func() { newPipe(p, Upstream, dialer, target).forwardBytes(ctx) })
	pipes.Go(func() { newPipe(p, Downstream, target, dialer).forwardBytes(ctx) })
	pipes.Wait()
}

// dialTarget emulates the TCP handshake, which takes one round trip and needs
// both directions.
func (p *Proxy) dialTarget(ctx context.Context) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout+2*p.getDelay())
	defer cancel()
	if err := errors.Join(
		p.gates[Upstream].waitUntilOpen(ctx),
		p.gates[Downstream].waitUntilOpen(ctx),
		wait.SleepFor(ctx, 2*p.getDelay()),
	); err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// gate blocks its waiters while it is closed. The zero value is open.
type gate struct {
	// opened is nil while the gate is open; opening the gate closes the channel.
	opened atomic.Pointer[chan struct{}]
}

func (g *gate) setClosed(isClosed bool) {
	if isClosed {
		g.opened.CompareAndSwap(nil, new(make(chan struct{})))
	} else if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (g *gate) waitUntilOpen(ctx context.Context) error {
	for opened := g.opened.Load(); opened != nil; opened = g.opened.Load() {
		select {
		case <-*opened:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
