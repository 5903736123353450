package admission

import "sync"

// maxReusedSize is the capacity above which a buffer is left to the collector.
const maxReusedSize = 4 * maxOutputSize

// sharedBuffers holds the empty buffers of all connections, each as a *[]byte.
var sharedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// acquireBuffer returns buffer, or an empty shared one if buffer has no capacity.
func acquireBuffer(buffer []byte) []byte {
	if cap(buffer) > 0 {
		return buffer
	}
	return *sharedBuffers.Get().(*[]byte)
}

// releaseBuffer returns nil, which must replace buffer.
func releaseBuffer(buffer []byte) []byte {
	if 0 < cap(buffer) && cap(buffer) <= maxReusedSize {
		sharedBuffers.Put(new(buffer[:0]))
	}
	return nil
}

// A PeakMeter follows the size of a buffer that grows on demand and never shrinks.
type PeakMeter struct {
	// OnGrowth is optional, and gets each increase of the size.
	OnGrowth func(byteCount int)
	size     int
}

// RecordSize records that the buffer has at least size bytes. It must not be called concurrently.
func (m *PeakMeter) RecordSize(size int) {
	if size > m.size && m.OnGrowth != nil {
		m.OnGrowth(size - m.size)
		m.size = size
	}
}
