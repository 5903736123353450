package transport

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/platform/wait"
)

// SendDeferred is Send, but message waits for up to maxDelay to share a packet with a later frame.
func (c *Conn) SendDeferred(message proto.Message, maxDelay time.Duration) {
	frame := encodeMessage(message, borrowBuffer)
	c.enqueueFrame(frame.data, maxDelay, func() { c.queue = append(c.queue, frame) })
}

// SendDeferredFrame is SendFrame with the maxDelay of SendDeferred.
func (c *Conn) SendDeferredFrame(frame []byte, maxDelay time.Duration) {
	c.enqueueFrame(frame, maxDelay, func() { c.queue = append(c.queue, frameBuffer{data: frame}) })
}

// wakeWriter lets the writer run within maxDelay. It requires the mutex.
func (c *Conn) wakeWriter(maxDelay time.Duration) {
	if maxDelay <= 0 {
		wait.SendSignal(c.enqueued)
		return
	}
	if deadline := time.Now().Add(maxDelay); c.flushAt.IsZero() || deadline.Before(c.flushAt) {
		c.flushAt = deadline
		c.flushTimer.Reset(maxDelay)
	}
}

// stopFlushTimer runs when the writer takes frames, since it then continues until the queue is empty. It requires the mutex.
func (c *Conn) stopFlushTimer() {
	if !c.flushAt.IsZero() {
		c.flushAt = time.Time{}
		c.flushTimer.Stop()
	}
}
