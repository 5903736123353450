package keytable

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"
	"sync/atomic"
)

// Each shard grows by itself, so that with ten million keys an insertion moves at most 25,000 slots.
const (
	shardBits  = 8
	shardCount = 1 << shardBits
)

// index is a hash table from ID to Number, with linear probing. Its seed is random, so
// no submitter can choose IDs that collide, and it is not part of a snapshot.
type index struct {
	seed   maphash.Seed
	shards *[shardCount]shard
}

type shard struct {
	// slots has a power of two of elements, of which at most three quarters are not 0.
	slots atomic.Pointer[[]atomic.Uint64]
	count int
}

// slot holds an ID's hash in its high half, and its Number plus 1 in its low half.
type slot uint64

func newSlot(hash uint32, number Number) slot { return slot(hash)<<32 | slot(number+1) }

func (s slot) getHash() uint32 { return uint32(s >> 32) }

func (s slot) getNumber() Number { return Number(s) - 1 }

func newIndex() index { return index{maphash.MakeSeed(), new([shardCount]shard)} }

func (x *index) hashID(id []byte) uint32 { return uint32(maphash.Bytes(x.seed, id)) }

func getShardNumber(hash uint32) int { return int(hash >> (32 - shardBits)) }

func (s *shard) loadSlots() []atomic.Uint64 {
	if slots := s.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

func (x *index) insertSlot(inserted slot) {
	target := &x.shards[getShardNumber(inserted.getHash())]
	target.count++
	target.reserveSlots(target.count)
	storeSlot(target.loadSlots(), inserted)
}

// reserveSlots makes room for count slots in all.
func (s *shard) reserveSlots(count int) {
	current := s.loadSlots()
	if 4*count <= 3*len(current) {
		return
	}
	grown := make([]atomic.Uint64, 1<<bits.Len(uint(4*count/3)))
	for i := range current {
		if moved := slot(current[i].Load()); moved != 0 {
			storeSlot(grown, moved)
		}
	}
	s.slots.Store(&grown)
}

func storeSlot(slots []atomic.Uint64, stored slot) {
	mask := uint32(len(slots) - 1)
	position := stored.getHash() & mask
	for slots[position].Load() != 0 {
		position = (position + 1) & mask
	}
	slots[position].Store(uint64(stored))
}

// Find returns the number of the key with id, or Absent. A number never changes.
func (t *Table) Find(id []byte) (number Number, found bool) {
	for candidate := range t.index.iterateCandidates(t.index.hashID(id)) {
		if bytes.Equal(parseID(t.readKey(candidate)), id) {
			return candidate, true
		}
	}
	return Absent, false
}

// iterateCandidates yields the numbers of the keys whose IDs have hash.
func (x *index) iterateCandidates(hash uint32) iter.Seq[Number] {
	return func(yield func(Number) bool) {
		slots := x.shards[getShardNumber(hash)].loadSlots()
		for position := int(hash); slots != nil; position++ {
			candidate := slot(slots[position&(len(slots)-1)].Load())
			if candidate == 0 || candidate.getHash() == hash && !yield(candidate.getNumber()) {
				return
			}
		}
	}
}
