package signer

import (
	"fmt"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
)

// refillSize is the number of nonces that one refill generates. It is small, so
// that a refill holds a worker briefly and a new pool is usable at once.
const refillSize = 64

// pool holds the nonces of one coordinator connection. Each gets a sequence
// number that the pool never assigns again. It is not safe for concurrent use.
type pool struct {
	id uint64
	// Sequence number n, for oldest <= n < end, is at index n % PoolCapacity of
	// nonces and isUnused.
	nonces      *locked[frost.Nonce]
	isUnused    [wire.PoolCapacity]bool
	oldest, end uint64
	// reservedCount is the room that is set aside for running refills.
	reservedCount uint64
}

func newPool(id uint64) (*pool, error) {
	nonces, err := allocateLocked[frost.Nonce](wire.PoolCapacity)
	if err != nil {
		return nil, err
	}
	return &pool{id: id, nonces: nonces}, nil
}

// takeNonces moves the nonces from sequence number first on into destination.
// If any of them is used or was never issued, it deletes the others, zeroes
// destination and returns an error.
func (p *pool) takeNonces(first uint64, destination []frost.Nonce) error {
	takenCount := 0
	for i := range destination {
		sequence := first + uint64(i)
		slot := sequence % wire.PoolCapacity
		if sequence < p.oldest || sequence >= p.end || !p.isUnused[slot] {
			continue
		}
		destination[i] = p.nonces.values[slot]
		p.nonces.values[slot], p.isUnused[slot] = frost.Nonce{}, false
		takenCount++
	}
	for p.oldest < p.end && !p.isUnused[p.oldest%wire.PoolCapacity] {
		p.oldest++
	}
	if takenCount != len(destination) {
		clear(destination)
		return fmt.Errorf("%d of the %d nonces from sequence number %d are used or unknown", len(destination)-takenCount, len(destination), first)
	}
	return nil
}

func (p *pool) hasRoomForRefill() bool {
	return p.end-p.oldest+p.reservedCount+refillSize <= wire.PoolCapacity
}

// addNonces copies nonces into room that was reserved for them, and returns the
// first one's sequence number.
func (p *pool) addNonces(nonces []frost.Nonce) uint64 {
	first := p.end
	for i := range nonces {
		slot := p.end % wire.PoolCapacity
		p.nonces.values[slot], p.isUnused[slot] = nonces[i], true
		p.end++
	}
	p.reservedCount -= uint64(len(nonces))
	return first
}
