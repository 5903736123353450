package admission

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// streamOverhead estimates the memory of a stream, apart from the length of its frames.
	streamOverhead = 128
	// maxPooledSize exceeds the frames of a typical single call.
	maxPooledSize = 2 << 10
	// maxIdleStreams bounds the capacity that an empty queue keeps.
	maxIdleStreams = 32
)

var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A stream is a call that the server has not seen.
type stream struct {
	// openedAt counts from Conn.createdAt.
	openedAt time.Duration
	// frames is nil in the queue of expired streams.
	frames *bytes.Buffer
	id     uint32
	// dataSize is the part of the connection's flow-control window that frames occupies.
	dataSize uint32
	// isEnded means that the caller has sent END_STREAM.
	isEnded bool
	// isHead means that the method is HEAD.
	isHead    bool
	isRemoved bool
}

// streamQueue holds streams in the order of their IDs, and so of their age.
// A *stream is valid until the next addStream or removeStream.
type streamQueue struct {
	// streams[head] is the oldest stream that is not removed.
	streams   []stream
	head      int
	byteCount int
}

// addStream adds a stream without frames.
func (q *streamQueue) addStream(added stream) *stream {
	q.streams = append(q.streams, added)
	q.byteCount += streamOverhead
	return &q.streams[len(q.streams)-1]
}

func (q *streamQueue) appendFrames(target *stream, frames []byte) {
	if target.frames == nil {
		target.frames = frameBuffers.Get().(*bytes.Buffer)
	} else {
		q.byteCount -= target.frames.Cap()
	}
	target.frames.Write(frames)
	q.byteCount += target.frames.Cap()
}

// getOldest returns nil if q is empty.
func (q *streamQueue) getOldest() *stream {
	if q.head == len(q.streams) {
		return nil
	}
	return &q.streams[q.head]
}

// hasOpenedBy reports whether the openedAt of a stream is at most limit.
func (q *streamQueue) hasOpenedBy(limit time.Duration) bool {
	oldest := q.getOldest()
	return oldest != nil && oldest.openedAt <= limit
}

// findStream returns nil if no stream has that id.
func (q *streamQueue) findStream(id uint32) *stream {
	index := len(q.streams) - 1
	if index < 0 || id > q.streams[index].id {
		return nil
	}
	// Most frames belong to the newest stream.
	if id < q.streams[index].id {
		index = sort.Search(index, func(i int) bool { return q.streams[i].id >= id })
	}
	if found := &q.streams[index]; found.id == id && !found.isRemoved {
		return found
	}
	return nil
}

func (q *streamQueue) removeStream(removed *stream) {
	if frames := removed.frames; frames != nil {
		q.byteCount -= frames.Cap()
		if frames.Cap() <= maxPooledSize {
			frames.Reset()
			frameBuffers.Put(frames)
		}
	}
	removed.frames, removed.isRemoved = nil, true
	for q.head < len(q.streams) && q.streams[q.head].isRemoved {
		q.head++
		q.byteCount -= streamOverhead
	}
	if q.head == len(q.streams) && cap(q.streams) > maxIdleStreams {
		q.streams, q.head = nil, 0
	} else if 2*q.head >= len(q.streams) {
		q.streams, q.head = slices.Delete(q.streams, 0, q.head), 0
	}
}
