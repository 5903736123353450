// Package nonce ensures that each secret nonce is used at most once.
//
// A nonce is created in a slot of locked memory and is never copied or stored.
// The slot has one owner at a time: the Store while it is zero, then one Pool,
// then one Batch, which zeroes it and returns it to the Store.
package nonce

import (
	"sync"

	"github.com/purlane/custody/internal/crypto/entropy"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/signer/locked"
)

// slotsPerSlab makes a slab 64 KiB.
const slotsPerSlab = 2048

// Store allocates slots and generates nonces. It is safe for concurrent use.
type Store struct {
	mutex          sync.Mutex // guards the fields below
	entropyState   [32]byte
	slabs          []*locked.Array[frost.Nonce]
	freeSlots      []*frost.Nonce
	availableCount int // includes the slots of slabs that are not allocated yet
}

// NewStore returns a store for up to capacity nonces, which depend on
// longTermSecret as well as on crypto/rand. It locks memory on demand.
func NewStore(capacity int, longTermSecret []byte) *Store {
	s := &Store{availableCount: capacity}
	entropy.InitializeState(&s.entropyState, longTermSecret)
	return s
}

// CountAvailable returns the capacity minus the nonces of all pools and batches.
func (s *Store) CountAvailable() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.availableCount
}

// Release erases all nonces. The store, its pools and their batches must not be used afterwards.
func (s *Store) Release() {
	for _, slab := range s.slabs {
		slab.Release()
	}
}

// allocateSlots returns up to count slots, and sets entropyState to a new secret.
func (s *Store) allocateSlots(count int, entropyState *[32]byte) ([]*frost.Nonce, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slots := make([]*frost.Nonce, min(count, s.availableCount))
	for len(s.freeSlots) < len(slots) {
		slab, err := locked.Allocate[frost.Nonce](slotsPerSlab)
		if err != nil {
			return nil, err
		}
		s.slabs = append(s.slabs, slab)
		for i := range slab.Values {
			s.freeSlots = append(s.freeSlots, &slab.Values[i])
		}
	}
	remainingCount := len(s.freeSlots) - len(slots)
	s.availableCount -= copy(slots, s.freeSlots[remainingCount:])
	s.freeSlots = s.freeSlots[:remainingCount]
	entropy.DrawSecret(&s.entropyState, entropyState)
	return slots, nil
}

func (s *Store) eraseSlots(slots []*frost.Nonce) {
	for _, slot := range slots {
		*slot = frost.Nonce{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlots = append(s.freeSlots, slots...)
	s.availableCount += len(slots)
}
