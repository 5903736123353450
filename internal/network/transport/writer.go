package transport

import (
	"encoding/binary"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// minPayloadSize keeps the remainder of a congestion window from becoming a chunk.
	minPayloadSize = 512
	// The kernel has no event for an opening congestion window, so the writer polls.
	minWindowPollInterval = time.Millisecond
	maxWindowPollInterval = 8 * time.Millisecond
	// A stripe is probed after probeTickCount ticks of half a round trip without a write.
	probeTickCount   = 2
	minProbeInterval = 5 * time.Millisecond
)

// chunkWriter cuts a connection's queued frames into chunks and assigns them to stripes.
type chunkWriter struct {
	conn     *Conn
	sequence uint32
	// unsent holds the rest of the dequeued prefixes and frames, unsentBytes in all.
	unsent      net.Buffers
	unsentBytes int
	// chargedBytes is the part of Conn.queuedBytes that stands for unsent.
	chargedBytes int
	flight       flightLimit
	// backlogStart is zero unless every chunk since then has left bytes in the queue.
	backlogStart time.Time
	// The backing arrays of these slices are reused.
	frames   []frameBuffer
	segments [][]byte
	prefixes []byte
}

func (w *chunkWriter) writeFrames() error {
	pollBackoff := wait.Backoff{Min: minWindowPollInterval, Max: maxWindowPollInterval}
	var pollTimer, probeTimer <-chan time.Time
	for {
		hasUnacknowledged := false
		select {
		case <-w.conn.ctx.Done():
			return nil
		case <-w.conn.enqueued:
			if w.conn.collectsFrames.Load() && w.conn.GetQueuedBytes() < dequeueBytes {
				runtime.Gosched()
			}
		case <-w.conn.flushTimer.C:
		case <-pollTimer:
		case <-probeTimer:
			probeTimer, hasUnacknowledged = nil, w.sendProbes()
		}
		stripes, previousSequence := w.conn.getStripes(), w.sequence
		if err := w.fillWindows(stripes); err != nil {
			return err
		}
		if w.sequence != previousSequence {
			hasUnacknowledged = true
			pollBackoff.Reset()
		}
		pollTimer = nil
		if w.unsentBytes > 0 {
			pollTimer = time.After(pollBackoff.NextDelay())
		}
		if hasUnacknowledged && probeTimer == nil && len(stripes) > 1 {
			probeTimer = time.After(max(w.conn.roundTrip/2, minProbeInterval))
		}
	}
}

// fillWindows writes until the queue is empty or all congestion windows are full.
// A stripe gets only what it can send at once, so no chunk waits behind a stripe
// that a loss has slowed. Using the stripes in a fixed order keeps the traffic on
// as few as it needs. That holds from the striping marker on, or the first stripe would
// collect a backlog while the others join. Without striping, writes block instead.
func (w *chunkWriter) fillWindows(stripes []*stripe) error {
	buffer := chunkBuffers.Get().(*chunkBuffer)
	defer chunkBuffers.Put(buffer)
	now := time.Now()
	w.flight.updateLimit(now, w.conn.roundTrip, len(stripes))
	w.conn.isCongested.Store(w.flight.isCongested)
	retransmittingCount := 0
	for index := 0; index < len(stripes) && w.dequeueFrames(); {
		size := min(w.unsentBytes, maxChunkSize-chunkHeaderSize)
		target, others := stripes[index], stripes[index+1:]
		if w.conn.reader.isStriped.Load() {
			state := target.socket.getSendState()
			if capacity := w.getCapacity(target, state); capacity < size {
				if state.isRetransmitting {
					retransmittingCount++
				}
				index++
				size = capacity
				if size < minPayloadSize {
					continue
				}
			}
		}
		chunk := w.cutChunk(buffer[:chunkHeaderSize+size])
		if err := target.writeChunk(chunk); err != nil {
			return err
		}
		if lanes[w.conn.lane].isRedundant {
			second := slices.IndexFunc(others, func(s *stripe) bool { return w.getCapacity(s, s.socket.getSendState()) >= size })
			if second >= 0 {
				if err := others[second].writeChunk(chunk); err != nil {
					return err
				}
			}
		}
		w.releaseQueuedBytes()
	}
	w.flight.recordRetransmissions(now, retransmittingCount)
	return nil
}

// getCapacity returns the largest payload that s may send at once in state.
func (w *chunkWriter) getCapacity(s *stripe, state sendState) int {
	flightSize := int(s.payloadEnd - min(s.payloadEnd, state.acknowledgedBytes))
	window := min(state.freeWindow, w.flight.getStripeLimit(state.segmentSize)-flightSize)
	return window - (window/tlsRecordSize+1)*tlsRecordOverhead - chunkHeaderSize
}

// dequeueFrames refills unsent if it is empty, and reports whether it has bytes.
func (w *chunkWriter) dequeueFrames() bool {
	if w.unsentBytes > 0 {
		return true
	}
	for _, frame := range w.frames {
		frame.releaseBuffer()
	}
	clear(w.frames)
	clear(w.segments)
	var marker uint32
	w.frames, w.chargedBytes, marker = w.conn.takeFrames(w.frames[:0])
	w.segments, w.prefixes = w.segments[:0], w.prefixes[:0]
	if marker != 0 {
		w.appendFrame(marker, nil)
	}
	for _, frame := range w.frames {
		w.appendFrame(uint32(len(frame.data)), frame.data)
	}
	w.unsent = w.segments
	return w.unsentBytes > 0
}

func (w *chunkWriter) appendFrame(prefix uint32, frame []byte) {
	w.prefixes = binary.BigEndian.AppendUint32(w.prefixes, prefix)
	w.segments = append(w.segments, w.prefixes[len(w.prefixes)-prefixSize:], frame)
	w.unsentBytes += prefixSize + len(frame)
}

// cutChunk fills chunk with a header and the first bytes of unsent.
func (w *chunkWriter) cutChunk(chunk []byte) []byte {
	size, _ := w.unsent.Read(chunk[chunkHeaderSize:]) // The only error is io.EOF.
	binary.BigEndian.PutUint32(chunk, w.sequence)
	binary.BigEndian.PutUint32(chunk[4:], uint32(size))
	w.sequence++
	w.flight.sampledBytes += size
	w.unsentBytes -= size
	return chunk
}

func (w *chunkWriter) releaseQueuedBytes() {
	releasedBytes := max(w.chargedBytes-w.unsentBytes, 0)
	w.chargedBytes -= releasedBytes
	w.conn.mutex.Lock()
	w.conn.queuedBytes -= releasedBytes
	isEmpty := w.conn.queuedBytes == 0
	w.conn.mutex.Unlock()
	wait.SendSignal(w.conn.dequeued)
	w.measureBacklog(isEmpty)
}

// measureBacklog runs after each chunk.
func (w *chunkWriter) measureBacklog(isEmpty bool) {
	switch {
	case isEmpty:
		w.backlogStart = time.Time{}
		w.conn.backlogDuration.Store(0)
	case w.backlogStart.IsZero():
		w.backlogStart = time.Now()
	default:
		w.conn.backlogDuration.Store(int64(time.Since(w.backlogStart)))
	}
}

// sendProbes writes a probe to each idle stripe whose payload is unacknowledged,
// and reports whether any payload is. TCP detects a loss within a round trip only
// if a later packet arrives; otherwise it waits for a timeout of at least 200 ms.
func (w *chunkWriter) sendProbes() (hasUnacknowledged bool) {
	for _, s := range w.conn.getStripes() {
		s.idleTickCount++
		if s.payloadEnd > 0 && s.idleTickCount >= probeTickCount {
			if state := s.socket.getSendState(); state.acknowledgedBytes >= s.payloadEnd {
				s.payloadEnd = 0
			} else if state.unsentBytes == 0 {
				if err := s.writeProbe(); err != nil {
					w.conn.cancel(err)
				}
			}
		}
		hasUnacknowledged = hasUnacknowledged || s.payloadEnd > 0
	}
	return hasUnacknowledged
}
