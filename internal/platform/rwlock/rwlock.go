// Package rwlock has a reader/writer lock for data that one serial stage writes many times a millisecond.
package rwlock

import "sync"

// Mutex is used like sync.RWMutex, but a waiting reader acquires it only once that reader runs.
// sync.RWMutex passes the lock to all waiting readers in Unlock. On busy cores they then wait for
// the scheduler, and the writer's next Lock waits for the last of them. The zero value is unlocked.
type Mutex struct {
	// writer is held for as long as shared is locked or requested for writing.
	writer sync.Mutex
	shared sync.RWMutex
}

// Lock acquires m for writing.
func (m *Mutex) Lock() {
	m.writer.Lock()
	m.shared.Lock()
}

// Unlock undoes Lock.
func (m *Mutex) Unlock() {
	m.shared.Unlock()
	m.writer.Unlock()
}

// RLock acquires m for reading. It must not be called recursively.
func (m *Mutex) RLock() {
	if m.shared.TryRLock() {
		return
	}
	m.writer.Lock()
	defer m.writer.Unlock()
	m.shared.RLock()
}

// RUnlock undoes RLock.
func (m *Mutex) RUnlock() { m.shared.RUnlock() }
