package transport

import (
	"encoding/binary"
	"net"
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
	// A stripe may always have minFlightSegmentCount segments unacknowledged.
	minFlightSegmentCount = 16
	sampleRoundTripCount  = 4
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
	// sampledBytes were sent since sampleStart.
	sampledBytes, flightLimit int
	sampleStart               time.Time
	// The backing arrays of these slices are reused.
	frames, segments [][]byte
	prefixes         []byte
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
	flightLimit := w.updateFlightLimit() / len(stripes)
	for index := 0; index < len(stripes) && w.dequeueFrames(); {
		size := min(w.unsentBytes, maxChunkSize-chunkHeaderSize)
		target, others := stripes[index], stripes[index+1:]
		if w.conn.reader.isStriped.Load() {
			if capacity := target.getCapacity(flightLimit); capacity < size {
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
			if second := slices.IndexFunc(others, func(s *stripe) bool { return s.getCapacity(flightLimit) >= size }); second >= 0 {
				if err := others[second].writeChunk(chunk); err != nil {
					return err
				}
			}
		}
		w.releaseQueuedBytes()
	}
	return nil
}

// updateFlightLimit returns twice the bytes recently sent in a round trip. Without
// this bound on unacknowledged bytes, all stripes double their windows together in
// slow start, and overflow the queue of the path's bottleneck.
func (w *chunkWriter) updateFlightLimit() int {
	roundTrip := max(w.conn.roundTrip, minLoadedRoundTrip)
	if elapsed := time.Since(w.sampleStart); elapsed > sampleRoundTripCount*roundTrip {
		w.flightLimit = int(2 * float64(w.sampledBytes) * float64(roundTrip) / float64(elapsed))
		w.sampleStart, w.sampledBytes = time.Now(), 0
	}
	return w.flightLimit
}

// getCapacity returns the largest payload that the stripe may send at once.
func (s *stripe) getCapacity(flightLimit int) int {
	state := s.socket.getSendState()
	flightSize := int(s.payloadEnd - min(s.payloadEnd, state.acknowledgedBytes))
	window := min(state.freeWindow, max(flightLimit, minFlightSegmentCount*state.segmentSize)-flightSize)
	return window - (window/tlsRecordSize+1)*tlsRecordOverhead - chunkHeaderSize
}

// dequeueFrames refills unsent if it is empty, and reports whether it has bytes.
func (w *chunkWriter) dequeueFrames() bool {
	if w.unsentBytes > 0 {
		return true
	}
	clear(w.frames)
	clear(w.segments)
	c := w.conn
	c.mutex.Lock()
	marker := c.marker
	w.frames, w.chargedBytes, c.queue, c.marker = c.queue, c.queuedBytes, w.frames[:0], 0
	c.mutex.Unlock()
	w.segments, w.prefixes = w.segments[:0], w.prefixes[:0]
	if marker != 0 {
		w.appendFrame(marker, nil)
	}
	for _, frame := range w.frames {
		w.appendFrame(uint32(len(frame)), frame)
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
	w.sampledBytes += size
	w.unsentBytes -= size
	return chunk
}

func (w *chunkWriter) releaseQueuedBytes() {
	releasedBytes := max(w.chargedBytes-w.unsentBytes, 0)
	w.chargedBytes -= releasedBytes
	w.conn.mutex.Lock()
	w.conn.queuedBytes -= releasedBytes
	w.conn.mutex.Unlock()
	wait.SendSignal(w.conn.dequeued)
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
