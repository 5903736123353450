package nonce

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/crypto/frost"
)

// Pool holds the unused nonces of one connection, each under a sequence number
// that the pool never assigns again. It is safe for concurrent use.
type Pool struct {
	store *Store

	mutex        sync.Mutex              // guards the fields below
	unused       map[uint64]*frost.Nonce // nil once the pool is closed
	nextSequence uint64
}

// NewPool returns an empty pool.
func (s *Store) NewPool() *Pool { return &Pool{store: s, unused: make(map[uint64]*frost.Nonce)} }

// CountUnused returns the number of nonces in the pool.
func (p *Pool) CountUnused() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.unused)
}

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
	if p.unused == nil {
		p.store.eraseSlots(slots)
		return nil
	}
	announce(p.nextSequence, commitments)
	for _, slot := range slots {
		p.unused[p.nextSequence] = slot
		p.nextSequence++
	}
	return nil
}

// TakeNonces removes count nonces, from firstSequence on. If any of them is used
// or was never issued, it erases the others and returns an error.
func (p *Pool) TakeNonces(firstSequence uint64, count int) (*Batch, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slots := make([]*frost.Nonce, 0, count)
	for offset := range uint64(count) {
		if slot := p.unused[firstSequence+offset]; slot != nil {
			delete(p.unused, firstSequence+offset)
			slots = append(slots, slot)
		}
	}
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
	p.store.eraseSlots(slices.Collect(maps.Values(p.unused)))
	p.unused = nil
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
