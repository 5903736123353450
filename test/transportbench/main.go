// Command transportbench measures the latency of one transport connection between
// two machines. The dialer sends frames on a fixed schedule, the listener answers
// each, and the dialer prints percentiles of the time from schedule to answer.
package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

// startDelay lets the connection open its stripes and become idle.
const startDelay = 2 * time.Second

var (
	isListener = flag.Bool("listen", false, "answer frames instead of sending them")
	address    = flag.String("address", "127.0.0.1:7399", "the listener's address")
	lane       = flag.String("lane", string(transport.LaneClient), "the lane to dial")
	frameSize  = flag.Int("size", 60_000, "bytes in a frame; an answer has an eighth of them")
	frameCount = flag.Int("count", 2000, "number of frames")
	interval   = flag.Duration("interval", 8*time.Millisecond, "time between frames")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	key := protocoltest.DeriveKey("transportbench")
	identity, err := transport.NewIdentity(key)
	if err != nil {
		return err
	}
	if *isListener {
		listener, err := net.Listen("tcp", *address)
		if err == nil {
			identity.Serve(ctx, listener, slog.Default(), func(transport.Lane, ed25519.PublicKey) bool { return true }, answerFrames)
		}
		return err
	}
	conn, err := identity.Dial(ctx, transport.Endpoint{Address: *address, Key: protocoltest.GetPublicKey(key)}, transport.Lane(*lane))
	if err != nil {
		return err
	}
	return measureLatency(conn)
}

func answerFrames(conn *transport.Conn) {
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return
		}
		conn.SendFrame(frame[:len(frame)/8])
	}
}

func measureLatency(conn *transport.Conn) error {
	startTime := time.Now().Add(startDelay)
	getSendTime := func(index int) time.Time { return startTime.Add(time.Duration(index) * *interval) }
	go func() {
		frame := make([]byte, *frameSize)
		for index := range *frameCount {
			time.Sleep(time.Until(getSendTime(index)))
			_ = conn.SendFrameWait(frame) // ReceiveFrame reports the error.
		}
	}()
	latencies := make([]int64, *frameCount)
	for index := range latencies {
		if _, err := conn.ReceiveFrame(); err != nil {
			return err
		}
		if latencies[index] = time.Since(getSendTime(index)).Milliseconds(); latencies[index] > 5000 {
			return fmt.Errorf("latency exceeds 5 s at a throughput of %.1f Mbit/s", float64(index**frameSize)*8e-6/time.Since(startTime).Seconds())
		}
	}
	var maxima []int64
	for part := range slices.Chunk(latencies, max(len(latencies)/8, 1)) {
		maxima = append(maxima, slices.Max(part))
	}
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("p50 %d, p99 %d, maxima over time %d ms\n", latencies[count/2], latencies[count*99/100], maxima)
	return nil
}
