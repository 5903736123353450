package admission

import (
	"bytes"
	"math"
	"net"
	"time"
)

const (
	// expiryInterval groups expiries, so that one system call sends many refusals.
	expiryInterval = 20 * time.Millisecond
	// minUploadSize exceeds the body of any single call.
	minUploadSize = 32 << 10
)

// Read returns the frames that the server is to process. It must not be called concurrently.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unreadCount == 0 {
		if err := c.fillInput(); err != nil {
			return 0, err
		}
		c.unreadCount = c.input.Len()
	}
	count := copy(buffer, c.input.Next(min(len(buffer), c.unreadCount)))
	c.unreadCount -= count
	if c.input.Len() == 0 {
		c.input.Reset()
		c.input = *bytes.NewBuffer(releaseBuffer(c.input.Bytes()))
	}
	c.hasRoom.Signal()
	return count, nil
}

// fillInput decides on the waiting streams, and returns nil once input is not empty.
func (c *Conn) fillInput() error {
	hasPermit := false
	for !c.isClosed && c.readErr == nil {
		c.expireStreams()
		// An upload can keep input from becoming empty, so new streams may add as much as it holds.
		inputLimit := 2 * c.input.Len()
		for c.waiting.getOldest() != nil && c.input.Len() <= inputLimit && (hasPermit || c.options.Limiter.takePermit()) {
			c.forwardOldest()
			hasPermit = false
		}
		if c.input.Len() > 0 {
			return nil
		}
		hasPermit = c.waitForEvent()
	}
	if c.isClosed {
		return net.ErrClosed
	}
	if c.input.Len() > 0 {
		return nil
	}
	return c.readErr
}

// waitForEvent releases the mutex until fillInput may have work. It reports whether it took a permit.
func (c *Conn) waitForEvent() bool {
	var permits, demand chan struct{}
	deadline := time.Duration(math.MaxInt64)
	if oldest := c.waiting.getOldest(); oldest != nil {
		permits, demand, deadline = c.options.Limiter.permits, c.options.Limiter.demand, oldest.openedAt+c.options.Limiter.getWaitLimit()
	}
	if oldest := c.expired.getOldest(); oldest != nil {
		deadline = min(deadline, oldest.openedAt+c.getRefusalAge())
	}
	var expiry <-chan time.Time
	if deadline < math.MaxInt64 {
		c.expiryTimer.Reset((deadline + expiryInterval - 1).Truncate(expiryInterval) - time.Since(c.createdAt))
		expiry = c.expiryTimer.C
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-permits:
		return true
	case demand <- struct{}{}:
	case <-expiry:
	case <-c.readable:
	}
	return false
}

func (c *Conn) appendInput(frames []byte) {
	if c.input.Cap() == 0 {
		c.input = *bytes.NewBuffer(acquireBuffer(nil))
	}
	c.input.Write(frames)
}

func (c *Conn) forwardOldest() {
	oldest := c.waiting.getOldest()
	c.appendInput(oldest.frames.Bytes())
	c.options.Limiter.retries.startCount.Add(1)
	c.lastForwardedID = oldest.id
	c.lastWait = time.Since(c.createdAt) - oldest.openedAt
	c.waiting.removeStream(oldest)
}

// expireStreams applies the wait limit and RefusalAge.
func (c *Conn) expireStreams() {
	now := time.Since(c.createdAt).Truncate(expiryInterval)
	waitLimit := c.options.Limiter.getWaitLimit()
	if c.waiting.hasOpenedBy(now - waitLimit) {
		c.options.Limiter.recordExpiry()
	}
	for c.waiting.hasOpenedBy(now - waitLimit) {
		oldest := c.waiting.getOldest()
		if !oldest.isEnded && oldest.dataSize >= minUploadSize {
			// Some callers, such as curl, lose a response that interrupts their upload. Beside so
			// much data the server's cost for a stream is small, so its handler decides.
			c.forwardOldest()
			continue
		}
		c.expired.addStream(stream{id: oldest.id, openedAt: oldest.openedAt, isEnded: oldest.isEnded, isHead: oldest.isHead})
		c.dropStream(&c.waiting, oldest)
		c.hasRoom.Signal()
	}
	for c.expired.hasOpenedBy(now - c.getRefusalAge()) {
		oldest := c.expired.getOldest()
		c.sendRefusal(oldest)
		c.expired.removeStream(oldest)
		c.options.Refused.Inc()
	}
}

func (c *Conn) getRefusalAge() time.Duration {
	if c.output.window.canBorrow(len(c.options.Refusal.body)) {
		return RefusalAge
	}
	return maxRefusalAge
}

func (c *Conn) sendRefusal(refused *stream) {
	retryDelay := c.options.Limiter.retries.reserveRetry(time.Now())
	c.output.ownFrames = c.options.Refusal.appendFrames(acquireBuffer(c.output.ownFrames), refused, retryDelay, &c.peer, &c.output.window)
	c.hasOutput.Signal()
}

func (c *Conn) dropStream(queue *streamQueue, dropped *stream) {
	c.returnCredit(dropped.dataSize)
	queue.removeStream(dropped)
}
