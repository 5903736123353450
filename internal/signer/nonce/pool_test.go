package nonce

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/crypto/frost"
)

const testCapacity = 512

func newTestStore(t *testing.T) *Store {
	store := NewStore(testCapacity, []byte("secret"))
	t.Cleanup(store.Release)
	return store
}

func addNonces(t *testing.T, pool *Pool, count int) {
	if err := pool.AddNonces(count, func(uint64, []byte) {}); err != nil {
		t.Error(err)
	}
}

func countNonzeroSlots(store *Store) (count int) {
	for _, slab := range store.slabs {
		for _, slot := range slab.Values {
			if slot != (frost.Nonce{}) {
				count++
			}
		}
	}
	return count
}

func TestEveryPathErasesItsNonces(t *testing.T) {
	for name, consume := range map[string]func(*Pool){
		"closed pool":       (*Pool).Close,
		"overlapping range": func(pool *Pool) { _, _ = pool.TakeNonces(0, 5) },
		"erased batch": func(pool *Pool) {
			batch, _ := pool.TakeNonces(0, 4)
			batch.EraseNonces()
		},
		"refusal": func(pool *Pool) {
			batch, _ := pool.TakeNonces(0, 4)
			_, _ = batch.UseNonces(func([]*frost.Nonce) ([]byte, error) { return nil, errors.New("refused") })
		},
		"refill of a closed pool": func(pool *Pool) {
			pool.Close()
			_ = pool.AddNonces(4, func(uint64, []byte) { t.Error("a closed pool announced nonces") })
		},
	} {
		store := newTestStore(t)
		pool := store.NewPool()
		addNonces(t, pool, 4)
		if countNonzeroSlots(store) != 4 {
			t.Fatal("the nonces are not in the store's locked memory")
		}
		consume(pool)
		if countNonzeroSlots(store) != 0 || store.CountAvailable() != testCapacity {
			t.Errorf("%s: %d nonces are left, and %d of %d slots are available", name, countNonzeroSlots(store), store.CountAvailable(), testCapacity)
		}
	}
}

func TestUsedBatchCannotReachReallocatedSlots(t *testing.T) {
	store := newTestStore(t)
	pool := store.NewPool()
	addNonces(t, pool, 4)
	batch, _ := pool.TakeNonces(0, 4)
	batch.EraseNonces()
	addNonces(t, pool, 2*testCapacity)
	batch.EraseNonces()
	if _, err := batch.UseNonces(func([]*frost.Nonce) ([]byte, error) { return nil, nil }); err == nil {
		t.Error("an erased batch was used")
	}
	if pool.CountUnused() != testCapacity || countNonzeroSlots(store) != testCapacity {
		t.Errorf("the pool has %d nonces in %d nonzero slots, expected %d", pool.CountUnused(), countNonzeroSlots(store), testCapacity)
	}
}

func TestConcurrentOverlappingJobsNeverShareANonce(t *testing.T) {
	const workerCount, roundCount, refillSize = 4, 100, 4
	store := NewStore(workerCount*roundCount*refillSize, []byte("secret"))
	defer store.Release()
	pool := store.NewPool()
	var mutex sync.Mutex
	isUsed := map[frost.Nonce]bool{{}: true}
	recordNonces := func(nonces []*frost.Nonce) ([]byte, error) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, used := range nonces {
			if isUsed[*used] {
				t.Error("a nonce is zero or is used twice")
			}
			isUsed[*used] = true
		}
		return nil, nil
	}
	var workers sync.WaitGroup
	for seed := range uint64(workerCount) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for round := range uint64(roundCount) {
				addNonces(t, pool, refillSize)
				if batch, err := pool.TakeNonces(round*refillSize+random.Uint64N(refillSize), 1+random.IntN(2)); err == nil {
					for range 2 {
						workers.Go(func() { _, _ = batch.UseNonces(recordNonces) })
					}
				}
			}
		})
	}
	workers.Wait()
	if len(isUsed) < roundCount/2 {
		t.Errorf("only %d nonces were used", len(isUsed))
	}
}
