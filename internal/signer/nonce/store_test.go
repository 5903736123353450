package nonce

import (
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/purlane/custody/internal/crypto/curve"
)

// Only the store's entropy state distinguishes these batches, so the test fails if a
// function between the store and the seeds ignores that state.
func TestNoncesAreDistinctIfRandomSourceRepeats(t *testing.T) {
	const storeCount, batchCount, nonceCount = 2, 3, 9
	witnesses := make(map[curve.Affine]bool)
	recordWitnesses := func(_ uint64, commitments []byte) {
		for witness := range slices.Chunk(commitments, curve.AffineSize) {
			witnesses[curve.Affine(witness)] = true
		}
	}
	for range storeCount {
		pool := newTestStore(t).NewPool()
		for range batchCount {
			cryptotest.SetGlobalRandom(t, 1)
			if err := pool.AddNonces(nonceCount, recordWitnesses); err != nil {
				t.Fatal(err)
			}
		}
	}
	if expected := 2 * storeCount * batchCount * nonceCount; len(witnesses) != expected {
		t.Errorf("got %d distinct witnesses, expected %d", len(witnesses), expected)
	}
}
