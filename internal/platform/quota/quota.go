// Package quota shares a memory budget among accounts.
package quota

import "sync"

// thresholdFactor lets a single account use four fifths of a budget.
const thresholdFactor = 4

// Budget applies dynamic thresholds (Choudhury and Hahne, 1998): an account may
// hold a fixed multiple of the unused bytes. Competing accounts converge to equal
// parts, and some bytes stay free for a new one. It is safe for concurrent use.
type Budget struct {
	mutex     sync.Mutex // guards the fields below
	freeBytes int
	usedBytes map[string]int // by account
}

// NewBudget returns a budget of byteCount bytes.
func NewBudget(byteCount int) *Budget {
	return &Budget{freeBytes: byteCount, usedBytes: make(map[string]int)}
}

// ReserveBytes charges byteCount to account, or returns false.
func (b *Budget) ReserveBytes(account string, byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if byteCount > 0 && b.usedBytes[account]+byteCount > thresholdFactor*(b.freeBytes-byteCount) {
		return false
	}
	b.usedBytes[account] += byteCount
	b.freeBytes -= byteCount
	return true
}

// ReleaseBytes reverses a successful ReserveBytes.
func (b *Budget) ReleaseBytes(account string, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.freeBytes += byteCount
	b.usedBytes[account] -= byteCount
	if b.usedBytes[account] == 0 {
		delete(b.usedBytes, account)
	}
}
