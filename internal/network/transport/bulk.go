package transport

import (
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// maxBulkDelayBytes of other frames are sent before a bulk frame gets a turn, so that they cannot starve it.
const maxBulkDelayBytes = 1 << 20

// bulkFrame is a queued frame of SendBulkFrame.
type bulkFrame struct {
	frameBuffer
	key uint64
	// dependents join Conn.queue when the frame is taken or dropped. They are part of Conn.queuedBytes.
	dependents []dependentFrame
}

type dependentFrame struct {
	data         []byte
	shortenFrame func(frame []byte) []byte
}

// SendBulkFrame is SendUrgentFrame with the lowest priority: later frames of the other
// kinds overtake frame, except those that SendDependentFrame gets with the same key.
func (c *Conn) SendBulkFrame(key uint64, frame []byte, isObsolete func() bool) {
	c.enqueueFrame(frame, 0, func() {
		c.bulkQueue = append(c.bulkQueue, bulkFrame{frameBuffer: frameBuffer{data: frame, isObsolete: isObsolete}, key: key})
	})
}

// SendDependentFrame is SendDeferredFrame, but frame does not overtake a bulk frame with key. If that is dropped
// and shortenFrame is not nil, the result of shortenFrame replaces frame. shortenFrame must neither block nor use c.
func (c *Conn) SendDependentFrame(key uint64, frame []byte, maxDelay time.Duration, shortenFrame func(frame []byte) []byte) {
	c.enqueueFrame(frame, maxDelay, func() {
		for i, queued := range slices.Backward(c.bulkQueue) {
			if queued.key == key {
				c.bulkQueue[i].dependents = append(queued.dependents, dependentFrame{frame, shortenFrame})
				return
			}
		}
		c.queue = append(c.queue, frameBuffer{data: frame})
	})
}

// takeBulkFrame appends the oldest bulk frame to frames if it has a turn. otherBytes
// is the cost of the frames that the writer has just taken. It requires the mutex.
func (c *Conn) takeBulkFrame(frames []frameBuffer, otherBytes int) (taken []frameBuffer, cost int) {
	if len(c.bulkQueue) == 0 {
		c.bulkDelayBytes = 0
		return frames, 0
	}
	c.bulkDelayBytes += otherBytes
	if len(c.queue) > 0 && c.bulkDelayBytes < maxBulkDelayBytes {
		return frames, 0
	}
	oldest := c.bulkQueue[0]
	c.bulkQueue, c.bulkDelayBytes = slices.Delete(c.bulkQueue, 0, 1), 0
	for _, dependent := range oldest.dependents {
		c.queue = append(c.queue, frameBuffer{data: dependent.data})
	}
	return append(frames, oldest.frameBuffer), getQueueCost(oldest.data)
}

// dropObsoleteFrames requires the mutex.
func (c *Conn) dropObsoleteFrames() {
	c.urgentQueue = slices.DeleteFunc(c.urgentQueue, c.releaseIfObsolete)
	c.bulkQueue = slices.DeleteFunc(c.bulkQueue, func(queued bulkFrame) bool {
		if !c.releaseIfObsolete(queued.frameBuffer) {
			return false
		}
		for _, dependent := range queued.dependents {
			frame := dependent.data
			if dependent.shortenFrame != nil {
				frame = dependent.shortenFrame(frame)
			}
			c.queue, c.queuedBytes = append(c.queue, frameBuffer{data: frame}), c.queuedBytes+len(frame)-len(dependent.data)
		}
		return true
	})
}

// releaseIfObsolete takes an obsolete frame out of queuedBytes, and reports whether it did. It requires the mutex.
func (c *Conn) releaseIfObsolete(frame frameBuffer) bool {
	isObsolete := frame.isObsolete != nil && frame.isObsolete()
	if isObsolete {
		c.queuedBytes -= getQueueCost(frame.data)
		wait.SendSignal(c.dequeued)
	}
	return isObsolete
}
