package admission

import (
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/test/assert"
)

// backlogListener always has another connection.
type backlogListener struct {
	net.Listener
	peers []net.Conn
}

func (l *backlogListener) Accept() (net.Conn, error) {
	conn, peer := net.Pipe()
	l.peers = append(l.peers, peer)
	return conn, nil
}

func newTestListener(runnableCount int) (*listener, *backlogListener) {
	backlog := new(backlogListener)
	return &listener{
		Listener: backlog, limiter: NewLimiter(), passedAt: time.Now(),
		countRunnable: func() int { return runnableCount }, getQueueTime: getQueueTime,
	}, backlog
}

func TestNewConnectionsYieldToRunningAndDelayedCalls(t *testing.T) {
	for _, c := range []struct {
		runnableCount int
		isDelayed     bool
		expected      time.Duration
	}{{0, false, 0}, {maxRunnablePerCore * runtime.GOMAXPROCS(0), false, samplingInterval}, {0, true, delayedAcceptInterval}} {
		synctest.Test(t, func(t *testing.T) {
			limited, _ := newTestListener(c.runnableCount)
			if c.isDelayed {
				time.AfterFunc(2*minCallDelay, func() { limited.limiter.addPermits(1) })
				limited.limiter.WaitForPermit()
			}
			assert.RequireValue(limited.Accept())
			startedAt := time.Now()
			assert.RequireValue(limited.Accept())
			if interval := time.Since(startedAt); interval != c.expected {
				t.Errorf("%+v: the interval between two connections is %s", c, interval)
			}
		})
	}
}

func TestOldConnectionsAreClosedOnlyUnderOverload(t *testing.T) {
	const oldCount = 100
	for runnableCount, closedCount := range map[int]int{0: 0, maxRunnablePerCore * runtime.GOMAXPROCS(0): oldCount} {
		limited, backlog := newTestListener(runnableCount)
		limited.getQueueTime = func(net.Conn) time.Duration {
			if len(backlog.peers) <= oldCount {
				return 1001 * time.Millisecond
			}
			return time.Second
		}
		assert.RequireValue(limited.Accept())
		if len(backlog.peers) != closedCount+1 {
			t.Fatalf("with %d runnable goroutines connection %d passed, expected %d", runnableCount, len(backlog.peers), closedCount+1)
		}
		for _, peer := range backlog.peers[:closedCount] {
			assert.RequireValue(io.ReadAll(peer))
		}
	}
}

func TestQueueTimeCountsFromBeforeAccept(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the age of a connection")
	}
	inner := assert.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer inner.Close()
	defer assert.RequireValue(net.Dial("tcp", inner.Addr().String())).Close()
	time.Sleep(200 * time.Millisecond)
	conn := assert.RequireValue(inner.Accept())
	defer conn.Close()
	if queueTime := getQueueTime(conn); queueTime < 100*time.Millisecond {
		t.Errorf("the queue time is %s, expected about 200ms or more", queueTime)
	}
}
