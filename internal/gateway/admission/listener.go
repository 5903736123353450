package admission

import (
	"net"
	"runtime"
	"time"
)

// delayedAcceptInterval is the time between two new connections while HTTP/1.1 calls are delayed.
const delayedAcceptInterval = 100 * time.Millisecond

// listener leaves new connections in the kernel's queue while the gateway is overloaded. They
// cost no CPU time there, whereas a TLS handshake costs as much as several calls.
type listener struct {
	net.Listener
	limiter       *Limiter
	countRunnable func() int
	getQueueTime  func(net.Conn) time.Duration

	// permitCount connections may pass before the next sample of the run queue.
	permitCount int
	passedAt    time.Time
}

// LimitListener returns a listener whose Accept must not be called concurrently.
func (l *Limiter) LimitListener(inner net.Listener) net.Listener {
	return &listener{Listener: inner, limiter: l, countRunnable: countRunnable, getQueueTime: getQueueTime}
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.waitForPermit(conn) {
			l.permitCount--
			l.passedAt = time.Now()
			return conn, nil
		}
		_ = conn.Close()
		l.limiter.overload.recordShedding()
	}
}

// waitForPermit returns false once conn is too old. The kernel's queue is first-in, first-out,
// so a long one would otherwise yield only connections whose callers have timed out.
func (l *listener) waitForPermit(conn net.Conn) bool {
	for {
		isDelayed := l.limiter.hasDelayedCalls()
		if isDelayed {
			l.permitCount = 0
		} else if l.permitCount > 0 {
			return true
		}
		if coreCount := runtime.GOMAXPROCS(0); !isDelayed && l.countRunnable() < maxRunnablePerCore*coreCount {
			l.permitCount = permitsPerCore * coreCount
			return true
		}
		if l.getQueueTime(conn) > maxQueueTime {
			return false
		}
		time.Sleep(samplingInterval)
		if !isDelayed || time.Since(l.passedAt) >= delayedAcceptInterval {
			l.permitCount = 1
			return true
		}
	}
}
