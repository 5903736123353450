// Package quota shares a memory budget among accounts.
package quota

import (
	"container/list"
	"context"
	"sync"
)

// thresholdFactor lets a single account use four fifths of a budget.
const thresholdFactor = 4

// Budget applies dynamic thresholds (Choudhury and Hahne, 1998): an account may
// hold a fixed multiple of the unused bytes. Competing accounts converge to equal
// parts, and some bytes stay free for a new one. It is safe for concurrent use.
type Budget struct {
	mutex     sync.Mutex // guards the fields below
	freeBytes int
	usedBytes map[string]int // by account
	// waiters holds each account's *waiter values, oldest first. It has no empty list.
	waiters map[string]*list.List
}

type waiter struct {
	byteCount int
	reserved  chan struct{}
	// overtakingBytes were reserved for its account while it was the oldest waiter.
	overtakingBytes int
}

// NewBudget returns a budget of byteCount bytes.
func NewBudget(byteCount int) *Budget {
	return &Budget{freeBytes: byteCount, usedBytes: make(map[string]int), waiters: make(map[string]*list.List)}
}

// ReserveBytes charges byteCount to account, or returns false. It overtakes the account's
// oldest waiter with at most that waiter's bytes in all, so that it cannot starve it.
func (b *Budget) ReserveBytes(account string, byteCount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.waiters[account]
	if queue == nil {
		return b.chargeBytes(account, byteCount)
	}
	oldest := queue.Front().Value.(*waiter)
	if oldest.overtakingBytes+byteCount > oldest.byteCount || !b.chargeBytes(account, byteCount) {
		return false
	}
	oldest.overtakingBytes += byteCount
	return true
}

// WaitForBytes is ReserveBytes that waits for room, in the order of the account's calls. It fails only once ctx has ended.
func (b *Budget) WaitForBytes(ctx context.Context, account string, byteCount int) error {
	added := &waiter{byteCount: byteCount, reserved: make(chan struct{})}
	b.mutex.Lock()
	if b.waiters[account] == nil {
		b.waiters[account] = list.New()
	}
	queue := b.waiters[account]
	element := queue.PushBack(added)
	b.admitWaiters(account)
	b.mutex.Unlock()
	select {
	case <-added.reserved:
		return nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-added.reserved:
		return nil
	default:
		queue.Remove(element)
		b.admitWaiters(account)
		return context.Cause(ctx)
	}
}

// admitWaiters requires the mutex, and an account in waiters.
func (b *Budget) admitWaiters(account string) {
	queue := b.waiters[account]
	for queue.Len() > 0 && b.chargeBytes(account, queue.Front().Value.(*waiter).byteCount) {
		close(queue.Remove(queue.Front()).(*waiter).reserved)
	}
	if queue.Len() == 0 {
		delete(b.waiters, account)
	}
}

// chargeBytes requires the mutex.
func (b *Budget) chargeBytes(account string, byteCount int) bool {
	if byteCount > 0 && b.usedBytes[account]+byteCount > thresholdFactor*(b.freeBytes-byteCount) {
		return false
	}
	b.usedBytes[account] += byteCount
	b.freeBytes -= byteCount
	return true
}

// ReleaseBytes reverses a successful ReserveBytes or WaitForBytes.
func (b *Budget) ReleaseBytes(account string, byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.freeBytes += byteCount
	b.usedBytes[account] -= byteCount
	if b.usedBytes[account] == 0 {
		delete(b.usedBytes, account)
	}
	for waiting := range b.waiters {
		b.admitWaiters(waiting)
	}
}
