//go:build linux

package transport

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/test/assert"
)

func (b *SocketBudget) getUsedCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedCount
}

func TestStripesLeaveSocketsForNewConnections(t *testing.T) {
	const limit = 32
	const stripeLimit = limit - limit/firstSocketDivisor
	budget := NewSocketBudget(func() int { return limit })
	endpoint := startDistantServer(t, testRoundTrip, func(conn *Conn) {
		if budget.AddConnection(conn) {
			// The idle timeout of Receive must not end the test's connections, which send no keepalive.
			conn.mutex.Lock()
			conn.grantedStripeCount = maxStripeCount
			conn.mutex.Unlock()
			conn.reader.isStriped.Store(true)
			conn.sendMarker(stripingMarker)
			<-conn.ctx.Done()
		}
	})
	first, token := dialFirstStripe(t, endpoint, LaneClient)
	socketCount := 1
	for range limit {
		if assert.RequireValue(joinAs(t, "client", endpoint, token)).sequence != refusalSequence {
			socketCount++
		}
	}
	if socketCount < limit/2 || socketCount > stripeLimit {
		t.Fatalf("one connection has %d sockets, expected %d to %d", socketCount, limit/2, stripeLimit)
	}
	for ; socketCount < limit; socketCount++ {
		_, token := dialFirstStripe(t, endpoint, LaneClient)
		if socketCount >= stripeLimit && assert.RequireValue(joinAs(t, "client", endpoint, token)).sequence != refusalSequence {
			t.Fatalf("a stripe was admitted beside %d of %d sockets", socketCount+1, limit)
		}
	}
	if _, err := assert.RequireValue(dialAs(t, "client", endpoint, LaneClient)).ReceiveFrame(); err == nil || budget.getUsedCount() != limit {
		t.Fatalf("a further connection got the error %v beside %d sockets, expected a refusal beside %d", err, budget.getUsedCount(), limit)
	}
	first.closeSocket()
	for deadline := time.Now().Add(time.Minute); budget.getUsedCount() > limit/2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d sockets are charged after the striped connection ended, expected at most %d", budget.getUsedCount(), limit/2)
		}
	}
}

func TestSocketBudgetReducesStripesGradually(t *testing.T) {
	const limit = 31488 // of a replica with 65,536 descriptors
	budget := NewSocketBudget(func() int { return limit })
	for connectionCount := 1; connectionCount <= 1024; connectionCount++ {
		socketCount := 0
		for socketCount < maxStripeCount && budget.reserveSocket(t.Context(), socketCount) {
			socketCount++
		}
		if socketCount == 0 || connectionCount <= 240 && socketCount < maxStripeCount || connectionCount <= 400 && socketCount < 16 {
			t.Fatalf("connection %d got only %d sockets", connectionCount, socketCount)
		}
	}
}

type countingListener struct {
	net.Listener
	acceptCount atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.acceptCount.Add(1)
	return conn, err
}

func TestDialerStopsJoiningAfterARefusal(t *testing.T) {
	identity, key := newTestIdentity(t, "client")
	identity.measureRoundTrip = func(*socket) time.Duration { return fullStripingRoundTrip }
	listener, budget := &countingListener{Listener: assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))}, NewSocketBudget(func() int { return 1 })
	go identity.Serve(t.Context(), listener, slog.New(slog.DiscardHandler), func(Lane, ed25519.PublicKey) bool { return true }, func(conn *Conn) {
		budget.AddConnection(conn)
		echoFrames(conn)
	})
	conn := assert.RequireValue(identity.Dial(t.Context(), Endpoint{Address: listener.Addr().String(), Key: key}, LaneClient))
	joinStripes, joined := conn.dialStripes, make(chan struct{})
	conn.dialStripes = func(conn *Conn) {
		joinStripes(conn)
		close(joined)
	}
	frames := make(chan []byte, 1)
	go func() {
		defer close(frames)
		forwardFrames(conn, frames)
	}()
	<-joined
	if count := listener.acceptCount.Load(); count >= maxStripeCount-maxConcurrentJoins {
		t.Errorf("the dialer opened %d sockets, expected about %d", count, maxConcurrentJoins)
	}
	conn.SendFrame([]byte("frame"))
	if frame := <-frames; string(frame) != "frame" || len(conn.getStripes()) != 1 {
		t.Errorf("received %q on %d stripes, expected the sent frame on one", frame, len(conn.getStripes()))
	}
}

func TestAmongManyConnectionsOnlyTheBusyOnesGetStripes(t *testing.T) {
	budget := NewSocketBudget(func() int { return 1000 })
	budget.connectionCount.Store(maxEagerConnections)
	endpoint := startDistantServer(t, fullStripingRoundTrip, func(conn *Conn) {
		budget.AddConnection(conn)
		echoFrames(conn)
	})
	for frameSize, expected := range map[int]bool{100: false, 1 << 20: true} {
		conn := assert.RequireValue(dialAs(t, "client", endpoint, LaneClient))
		for range 4 {
			conn.SendFrame(make([]byte, frameSize))
			assert.RequireValue(conn.ReceiveFrame())
		}
		if isStriped := conn.reader.isStriped.Load(); isStriped != expected {
			t.Errorf("after frames of %d bytes, isStriped is %t, expected %t", frameSize, isStriped, expected)
		}
	}
}

func TestBusyConnectionsOpenTheirStripesInTurn(t *testing.T) {
	budget, allowedCount, startTime := NewSocketBudget(func() int { return 1000 }), 0, time.Now()
	for range 400 {
		if budget.grantStripes(t.Context(), true) > 0 {
			allowedCount++
		}
	}
	if limit := int(stripingRate * (1 + time.Since(startTime).Seconds())); allowedCount < stripingRate || allowedCount > limit {
		t.Errorf("%d connections may open their stripes, expected %d to %d", allowedCount, stripingRate, limit)
	}
}

func TestStripesOfAllConnectionsAreBounded(t *testing.T) {
	const maxAddedCount = 216
	budget, addedCount := NewSocketBudget(func() int { return 1 << 16 }), 0
	budget.striping.SetLimit(rate.Inf)
	ctx, closeAll := context.WithCancel(t.Context())
	for range 1000 {
		addedCount += max(budget.grantStripes(ctx, true)-1, 0)
	}
	if addedCount != maxAddedCount {
		t.Errorf("the connections may add %d sockets, expected %d", addedCount, maxAddedCount)
	}
	closeAll()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		ctx, closeNext := context.WithCancel(t.Context())
		stripeCount := budget.grantStripes(ctx, true)
		closeNext()
		if stripeCount == maxStripeCount {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("a sole connection gets %d stripes, expected %d", stripeCount, maxStripeCount)
		}
	}
}

func TestListenerRefusesStripesBeyondTheGrant(t *testing.T) {
	const expectedCount = 4
	budget := NewSocketBudget(func() int { return 1 << 16 })
	budget.stripedCount = maxStripeCount/expectedCount - 1
	granted := make(chan struct{})
	endpoint := startDistantServer(t, fullStripingRoundTrip, func(conn *Conn) {
		budget.AddConnection(conn)
		conn.allowStripes()
		close(granted)
		<-conn.ctx.Done()
	})
	_, token := dialFirstStripe(t, endpoint, LaneClient)
	<-granted
	for socketCount := 1; socketCount <= expectedCount; socketCount++ {
		isRefused := assert.RequireValue(joinAs(t, "client", endpoint, token)).sequence == refusalSequence
		if isRefused != (socketCount == expectedCount) {
			t.Fatalf("beside %d sockets isRefused is %t, expected a limit of %d", socketCount, isRefused, expectedCount)
		}
	}
}
