package nonce

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/crypto/frost"
)

const pageSize = 32

// page has the slots of consecutive sequence numbers, and nil for each that is used or not yet issued.
type page [pageSize]*frost.Nonce

// Pool holds the unused nonces of one connection, each under a sequence number
// that the pool never assigns again. It is safe for concurrent use.
type Pool struct {
	store *Store
	// unusedCount changes only under mutex. Reading it takes no lock, because the scheduler
	// reads that of every pool for each task, and must not wait for an announcement.
	unusedCount atomic.Int64

	mutex sync.Mutex // guards the fields below
	// pages is indexed by sequence number divided by pageSize. It has no empty page, and is nil once the pool is closed.
	pages        map[uint64]*page
	nextSequence uint64
}

// NewPool returns an empty pool.
func (s *Store) NewPool() *Pool { return &Pool{store: s, pages: make(map[uint64]*page)} }

// CountUnused returns the number of nonces in the pool.
func (p *Pool) CountUnused() int { return int(p.unusedCount.Load()) }

// AddNonces generates count nonces, or as many as the store has slots for. Unless
// the pool is closed, it passes their commitments to announce, under the pool's
// lock, so that announcements are in the order of their sequence numbers.
func (p *Pool) AddNonces(count int, announce func(firstSequence uint64, commitments []byte)) error {
	var entropyState [32]byte
	defer clear(entropyState[:])
	slots, err := p.store.allocateSlots(count, &entropyState)
	if len(slots) == 0 {
		return err
	}
	commitments := frost.GenerateNoncesAt(&entropyState, slots)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pages == nil {
		p.store.eraseSlots(slots)
		return nil
	}
	announce(p.nextSequence, commitments)
	p.unusedCount.Add(int64(len(slots)))
	for len(slots) > 0 {
		number := p.nextSequence / pageSize
		if p.pages[number] == nil {
			p.pages[number] = new(page)
		}
		copiedCount := copy(p.pages[number][p.nextSequence%pageSize:], slots)
		slots, p.nextSequence = slots[copiedCount:], p.nextSequence+uint64(copiedCount)
	}
	return nil
}

// TakeNonces removes count nonces, from firstSequence on. If any of them is used
// or was never issued, it erases the others and returns an error.
func (p *Pool) TakeNonces(firstSequence uint64, count int) (*Batch, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slots := make([]*frost.Nonce, 0, count)
	for sequence, remainingCount := firstSequence, uint64(count); remainingCount > 0; {
		length := min(remainingCount, pageSize-sequence%pageSize)
		if source := p.pages[sequence/pageSize]; source != nil {
			taken := source[sequence%pageSize:][:length]
			slots = appendUnused(slots, taken)
			clear(taken)
			if *source == (page{}) {
				delete(p.pages, sequence/pageSize)
			}
		}
		sequence, remainingCount = sequence+length, remainingCount-length
	}
	p.unusedCount.Add(-int64(len(slots)))
	if len(slots) != count {
		p.store.eraseSlots(slots)
		return nil, fmt.Errorf("%d of the %d nonces from sequence number %d are used or unknown", count-len(slots), count, firstSequence)
	}
	return &Batch{store: p.store, slots: slots}, nil
}

// Close erases the unused nonces. Batches that were taken stay valid.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var slots []*frost.Nonce
	for _, source := range p.pages {
		slots = appendUnused(slots, source[:])
	}
	p.store.eraseSlots(slots)
	p.pages = nil
	p.unusedCount.Store(0)
}

func appendUnused(slots, source []*frost.Nonce) []*frost.Nonce {
	for _, slot := range source {
		if slot != nil {
			slots = append(slots, slot)
		}
	}
	return slots
}

// Batch holds the nonces of one job. Only the first call of one of its methods
// has an effect.
type Batch struct {
	store  *Store
	slots  []*frost.Nonce
	isUsed atomic.Bool
}

// UseNonces calls sign, which must not retain the nonces, and erases all of them
// before it returns the shares.
func (b *Batch) UseNonces(sign func(nonces []*frost.Nonce) ([]byte, error)) ([]byte, error) {
	if b.isUsed.Swap(true) {
		return nil, errors.New("the job's nonces are used")
	}
	defer b.store.eraseSlots(b.slots)
	return sign(b.slots)
}

// EraseNonces erases the nonces without using them.
func (b *Batch) EraseNonces() {
	if !b.isUsed.Swap(true) {
		b.store.eraseSlots(b.slots)
	}
}
