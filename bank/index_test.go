package bank

import (
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/purlane/custody/test/assert"
)

func TestIndexAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	x := index{directory: t.TempDir(), chunkSize: 700}
	defer x.closeRuns()
	const keyCount = 20_000
	var batches [][]indexEntry
	var digests []digest
	expected, maxRunCount := map[indexKey]location{}, 0
	for number := range 30 {
		entries := make([]indexEntry, random.IntN(20_000/(number*number+1)+2*pageCapacity))
		for offset := range entries {
			entries[offset] = indexEntry{computeKey(keyPayment, strconv.Itoa(random.IntN(keyCount))), newLocation(number, int64(offset))}
			expected[entries[offset].key] = entries[offset].at
		}
		batches, digests = append(batches, entries), append(digests, digest{byte(number)})
		if number%4 == 2 {
			continue // The index then lacks two batches.
		}
		x.closeRuns()
		assert.RequireNoError(t, x.openRuns(digests))
		assert.RequireNoError(t, x.addBatches(digests, func(number int, addEntry func(indexEntry) error) error {
			for _, entry := range batches[number] {
				assert.RequireNoError(t, addEntry(entry))
			}
			return nil
		}))
		maxRunCount = max(maxRunCount, len(x.runs))
		for id := number % 7; id < keyCount; id += 7 {
			key := computeKey(keyPayment, strconv.Itoa(id))
			expectedLocation, isExpected := expected[key]
			if at, found, err := x.findLocation(key); err != nil || found != isExpected || at != expectedLocation {
				t.Fatalf("batch %d, ID %d: location is %x, %t and the error is %v, expected %x, %t", number, id, at, found, err, expectedLocation, isExpected)
			}
		}
	}
	if files := assert.RequireValue(os.ReadDir(x.directory)); maxRunCount < 3 || maxRunCount > 4 || len(files) != len(x.runs) {
		t.Errorf("the index had up to %d runs, and has %d files for %d runs", maxRunCount, len(files), len(x.runs))
	}

	x.closeRuns()
	digests[len(digests)-1] = digest{0xff}
	assert.RequireNoError(t, x.openRuns(digests))
	if x.getNextBatch() == len(digests) {
		t.Error("the index uses a run of another history")
	}
}
