package transport

import (
	"errors"
	"fmt"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	keepaliveInterval = time.Second
	// A peer counts as silent after silenceTimeout, when its keepalive is overdue by half an interval.
	silenceTimeout = keepaliveInterval * 3 / 2
	// idleTimeout ends a connection whose peer sends nothing.
	idleTimeout = 4 * time.Second
)

var (
	errIdle  = fmt.Errorf("peer sent nothing for %s", idleTimeout)
	errStale = errors.New("peer closed the connection while this process was paused")
)

// IsSilent shows a paused peer well before idleTimeout ends the connection.
func (c *Conn) IsSilent() bool { return c.GetSilence() > silenceTimeout }

// GetTimeUntilSilent returns 0 if the receiving goroutine is waiting for a silent peer,
// and otherwise the least time after which that can be so.
func (c *Conn) GetTimeUntilSilent() time.Duration {
	if !c.isReceiving.Load() {
		return silenceTimeout
	}
	return max(silenceTimeout-c.GetSilence(), 0)
}

// GetSilence returns the time since the receiving goroutine last read a byte.
func (c *Conn) GetSilence() time.Duration {
	return time.Since(processStart) - time.Duration(c.lastReadAt.Load())
}

func (c *Conn) recordRead(byteCount int) {
	c.intervalBytes.Add(int64(byteCount))
	c.idleTickCount.Store(0)
	c.lastReadAt.Store(int64(time.Since(processStart)))
}

// processStart is the origin of monotonic times that are stored atomically.
var processStart = time.Now()

// monitorLiveness sends keepalives and enforces idleTimeout. It counts intervals,
// so a suspension of this process is not attributed to the peer. The intervals of
// all connections are aligned, so an idle process wakes once for all of them.
func (c *Conn) monitorLiveness() {
	var acknowledgedBytes uint64
	for tickAt := time.Now(); wait.SleepUntil(c.ctx, time.Now().Truncate(keepaliveInterval).Add(keepaliveInterval)) == nil; tickAt = time.Now() {
		c.closeIfStale(time.Since(tickAt))
		// A connection across a partition must end, because TCP's backoff would stall it long after the partition.
		previousBytes := acknowledgedBytes
		if lanes[c.lane].outlastsPause && c.dialStripes == nil {
			acknowledgedBytes = c.countAcknowledgedBytes()
		}
		c.sendMarker(keepaliveMarker)
		c.intervalBytes.Store(0)
		if c.isReceiving.Load() && c.idleTickCount.Add(1) > int64(idleTimeout/keepaliveInterval) && acknowledgedBytes == previousBytes {
			c.cancel(errIdle)
		}
	}
}

// closeIfStale ends a connection that the peer has closed while this process was paused.
// Its unread frames are seconds old, and would delay the catch-up and the next connection.
func (c *Conn) closeIfStale(tickDuration time.Duration) {
	if tickDuration > idleTimeout && c.getStripes()[0].socket.getSendState().isClosedByPeer {
		c.cancel(errStale)
	}
}

// countAcknowledgedBytes returns 0 on a system that does not report them.
func (c *Conn) countAcknowledgedBytes() (byteCount uint64) {
	for _, s := range c.getStripes() {
		byteCount += s.socket.getSendState().acknowledgedBytes
	}
	return byteCount
}
