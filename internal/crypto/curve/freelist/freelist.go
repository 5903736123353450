// Package freelist reuses large scratch buffers. A sync.Pool keeps one for each
// processor and drops them at garbage collections, which are frequent in a
// process with a small heap.
package freelist

import "sync"

// maxIdleCount bounds the memory that a List retains.
const maxIdleCount = 32

// List is a stack of idle values. The zero value is empty, and is safe for concurrent use.
type List[Value any] struct {
	mutex sync.Mutex
	idle  []*Value
}

// Get returns the value that was put last, or a new zero value.
func (l *List[Value]) Get() *Value {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.idle) == 0 {
		return new(Value)
	}
	value := l.idle[len(l.idle)-1]
	l.idle = l.idle[:len(l.idle)-1]
	return value
}

// Put makes value available to Get. The caller must not use it again.
func (l *List[Value]) Put(value *Value) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.idle) < maxIdleCount {
		l.idle = append(l.idle, value)
	}
}

// ResizeSlice sets the length of *buffer and returns it. Its contents are unspecified.
func ResizeSlice[Value any](buffer *[]Value, length int) []Value {
	if cap(*buffer) < length {
		*buffer = make([]Value, length)
	}
	*buffer = (*buffer)[:length]
	return *buffer
}
