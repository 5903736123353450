package delayproxy

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

const testTimeout = 30 * time.Second

// connectThroughProxy returns a proxy and both ends of one connection through it.
func connectThroughProxy(t testing.TB, roundTrip time.Duration, upstream ...*Bottleneck) (proxy *Proxy, dialer, target *net.TCPConn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if proxy, err = Listen("127.0.0.1:0", listener.Addr().String(), Bottlenecks{Upstream: upstream}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(proxy.Close)
	proxy.SetRoundTrip(roundTrip)
	prepareConn := func(conn net.Conn, err error) *net.TCPConn {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(testTimeout))
		return conn.(*net.TCPConn)
	}
	dialer = prepareConn(net.Dial("tcp", proxy.GetAddress()))
	return proxy, dialer, prepareConn(listener.Accept())
}

func transferText(t *testing.T, from, to net.Conn, text string) {
	t.Helper()
	if _, err := io.WriteString(from, text); err != nil {
		t.Fatal(err)
	}
	received := make([]byte, len(text))
	if _, err := io.ReadFull(to, received); err != nil || string(received) != text {
		t.Fatalf("received %q, %v; expected %q", received, err, text)
	}
}

func TestStreamKeepsOrderWhileDelayChanges(t *testing.T) {
	proxy, dialer, target := connectThroughProxy(t, 0)
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	sent := make([]byte, 24<<20)
	_, _ = source.Read(sent)
	go func() {
		defer func() { _ = dialer.CloseWrite() }()
		for rest := sent; len(rest) > 0; {
			proxy.SetRoundTrip(time.Duration(random.IntN(20)) * time.Millisecond)
			size, err := dialer.Write(rest[:min(len(rest), 1+random.IntN(100_000))])
			if err != nil {
				return
			}
			rest = rest[size:]
		}
	}()
	received, err := io.ReadAll(target)
	if err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("received %d bytes and error %v, expected the %d sent bytes", len(received), err, len(sent))
	}
	transferText(t, target, dialer, "the other direction outlives a half close")
}

// A lower bound holds on any machine, however loaded.
func TestBytesNeverArriveEarly(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	_, dialer, target := connectThroughProxy(t, roundTrip)
	for _, ends := range [][2]net.Conn{{dialer, target}, {target, dialer}} {
		startTime := time.Now()
		transferText(t, ends[0], ends[1], "ping")
		if elapsed := time.Since(startTime); elapsed < roundTrip/2 {
			t.Errorf("one direction took %s, expected at least %s", elapsed, roundTrip/2)
		}
	}
}

func TestProxiesShareOneBottleneck(t *testing.T) {
	const textSize, bytesPerSecond = 2 * burstSize, 1e6
	var bottleneck Bottleneck
	bottleneck.SetBandwidth(8 * bytesPerSecond / 1e6)
	startTime := time.Now()
	var targets []net.Conn
	for range 2 {
		_, dialer, target := connectThroughProxy(t, 0, &bottleneck)
		go func() { _, _ = dialer.Write(make([]byte, textSize)) }()
		targets = append(targets, target)
	}
	for _, target := range targets {
		if _, err := io.CopyN(io.Discard, target, textSize); err != nil {
			t.Fatal(err)
		}
	}
	if elapsed, minimum := time.Since(startTime), (2*textSize-burstSize)*time.Second/bytesPerSecond; elapsed < minimum {
		t.Errorf("both transfers took %s, expected at least %s", elapsed, minimum)
	}
}

func TestBlackholeWithholdsDataAndCloseInOneDirection(t *testing.T) {
	proxy, dialer, target := connectThroughProxy(t, 0)
	proxy.SetBlackholed(Upstream, true)
	if _, err := io.WriteString(dialer, "withheld"); err != nil {
		t.Fatal(err)
	}
	_ = dialer.CloseWrite()
	transferText(t, target, dialer, "delivered")
	_ = target.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if size, err := target.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read through a blackhole returned %d, %v; expected a timeout", size, err)
	}
	proxy.SetBlackholed(Upstream, false)
	_ = target.SetReadDeadline(time.Now().Add(testTimeout))
	if received, err := io.ReadAll(target); err != nil || string(received) != "withheld" {
		t.Fatalf("after healing received %q, %v", received, err)
	}
}

func TestBlackholeBlocksSenderInsteadOfBuffering(t *testing.T) {
	proxy, dialer, _ := connectThroughProxy(t, 0)
	proxy.SetBlackholed(Upstream, true)
	_ = dialer.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	if size, err := dialer.Write(make([]byte, 128<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("wrote %d bytes with error %v, expected a timeout", size, err)
	}
}

func TestClosedTargetEndsWritingDialer(t *testing.T) {
	_, dialer, target := connectThroughProxy(t, 0)
	target.Close()
	for block := make([]byte, 1<<20); ; {
		if _, err := dialer.Write(block); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the dialer never learned that the target closed")
		} else if err != nil {
			return
		}
	}
}

func BenchmarkThroughputAt80ms(b *testing.B) {
	_, dialer, target := connectThroughProxy(b, 80*time.Millisecond)
	block := make([]byte, 1<<20)
	b.SetBytes(int64(len(block)))
	b.ResetTimer()
	go func() {
		for range b.N {
			_, _ = dialer.Write(block)
		}
	}()
	if _, err := io.CopyN(io.Discard, target, int64(b.N*len(block))); err != nil {
		b.Fatal(err)
	}
}

func TestTurnAtABottleneckCoversSeveralChunks(t *testing.T) {
	const chunkSize = 100
	var bottleneck Bottleneck
	bottleneck.SetBandwidth(1)
	for queuedBytes, expected := range map[int]int{chunkSize: chunkSize, 10 * chunkSize: 10 * chunkSize, 2 * quantumSize: quantumSize} {
		p := &pipe{bottlenecks: []*Bottleneck{&bottleneck}}
		p.queuedBytes.Store(int64(queuedBytes))
		if p.reserveTurn(chunkSize); p.reservedBytes != expected {
			t.Errorf("a turn covers %d of %d queued bytes, expected %d", p.reservedBytes, queuedBytes, expected)
		}
	}
}
