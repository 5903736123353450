package idindex

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

var testLimits = Limits{MemtablePairs: 512, FilteredRunPairs: 2500}

func openTestIndex(t *testing.T, directory string, sequence uint64) *Index {
	index, err := Open(directory, sequence, testLimits, func(err error) { t.Error(err) })
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = index.Close() })
	return index
}

func flushIndex(t *testing.T, index *Index) uint64 {
	sequence, err := index.Freeze()
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, index.WaitDurable(sequence))
	return sequence
}

// waitForMerges returns once no merge is running, and so none is due.
func waitForMerges(index *Index) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for index.err == nil && slices.ContainsFunc(index.runs, func(r *run) bool { return r.isMerging }) {
		index.changed.Wait()
	}
}

func TestSearchMatchesMap(t *testing.T) {
	const maxFingerprint = 1<<FingerprintBits - 1
	for name, generateFingerprint := range map[string]func(*rand.Rand) uint64{
		"uniform": func(random *rand.Rand) uint64 { return random.Uint64() & maxFingerprint },
		// About 150 pairs share each fingerprint, which is more than a page holds.
		"colliding":  func(random *rand.Rand) uint64 { return random.Uint64N(81) * (maxFingerprint / 80) },
		"first page": func(random *rand.Rand) uint64 { return random.Uint64N(5000) },
		"last page":  func(random *rand.Rand) uint64 { return maxFingerprint - random.Uint64N(5000) },
	} {
		t.Run(name, func(t *testing.T) {
			directory, random, model := t.TempDir(), rand.New(rand.NewPCG(1, 2)), make(map[uint64][]uint64)
			index := openTestIndex(t, directory, 0)
			var inserted []uint64
			for round := range 12 {
				pairs := make([]Pair, 1000)
				for i := range pairs {
					pairs[i] = Pair{Fingerprint: generateFingerprint(random), Index: random.Uint64() & maxIndex}
					model[pairs[i].Fingerprint] = append(model[pairs[i].Fingerprint], pairs[i].Index)
					inserted = append(inserted, pairs[i].Fingerprint)
				}
				assert.RequireNoError(t, index.Insert(pairs))
				if round%5 == 4 {
					sequence := flushIndex(t, index)
					assert.RequireNoError(t, index.Close())
					index = openTestIndex(t, directory, sequence)
				}
				var fingerprints []uint64
				var expected []Candidate
				for position := range 400 {
					if fingerprints = append(fingerprints, generateFingerprint(random)); position%2 == 0 {
						fingerprints[position] = inserted[random.IntN(len(inserted))]
					}
					for _, value := range slices.Sorted(slices.Values(model[fingerprints[position]])) {
						expected = append(expected, Candidate{Position: position, Index: value})
					}
				}
				candidates, err := index.SearchSince(fingerprints, 0)
				slices.SortFunc(candidates, func(a, b Candidate) int { return cmp.Or(a.Position-b.Position, cmp.Compare(a.Index, b.Index)) })
				if err != nil || !slices.Equal(candidates, expected) {
					t.Fatalf("round %d has %d candidates and error %v, expected %d", round, len(candidates), err, len(expected))
				}
			}
		})
	}
}

func insertRandomPairs(t *testing.T, index *Index, random *rand.Rand, count int) {
	pairs := make([]Pair, count)
	for i := range pairs {
		pairs[i].Fingerprint = random.Uint64() >> (64 - FingerprintBits)
	}
	assert.RequireNoError(t, index.Insert(pairs))
}

func TestMergesBoundRunsAndFilters(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(3, 4))
	index := openTestIndex(t, directory, 0)
	for range 80 {
		insertRandomPairs(t, index, random, 1+random.IntN(1500))
		flushIndex(t, index)
		waitForMerges(index)
		var filteredCount, unfilteredRunCount uint64
		for _, source := range index.runs {
			if len(source.filter) > 0 {
				filteredCount += source.PairCount
			} else {
				unfilteredRunCount++
			}
		}
		if filteredCount > 4*testLimits.FilteredRunPairs || unfilteredRunCount > 3 {
			t.Fatalf("%d pairs have filters and %d runs have none", filteredCount, unfilteredRunCount)
		}
	}
	assert.RequireNoError(t, index.Close())
	if files, err := os.ReadDir(directory); err != nil || len(files) != len(index.runs)+1 {
		t.Fatalf("directory has %d files and error %v, expected the manifest and %d runs", len(files), err, len(index.runs))
	}
}

func TestOpenRemovesUnfinishedRun(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "0000000000.run"), []byte("torn"), 0o600))
	index := openTestIndex(t, directory, 0)
	insertRandomPairs(t, index, rand.New(rand.NewPCG(5, 6)), 10)
	sequence := flushIndex(t, index)
	assert.RequireNoError(t, index.Close())
	if _, err := Open(directory, sequence+1, testLimits, nil); !errors.Is(err, durable.ErrCorrupt) {
		t.Fatalf("opening an index that is behind returned %v, expected ErrCorrupt", err)
	}
}

func TestMergeDoesNotCopyDamage(t *testing.T) {
	directory, random, failures := t.TempDir(), rand.New(rand.NewPCG(7, 8)), make(chan error, 1)
	index, err := Open(directory, 0, testLimits, func(err error) { failures <- err })
	assert.RequireNoError(t, err)
	defer index.Close()
	insertRandomPairs(t, index, random, 100)
	flushIndex(t, index)
	_, err = index.runs[0].file.WriteAt([]byte("damage"), getPageOffset(0))
	assert.RequireNoError(t, err)
	insertRandomPairs(t, index, random, 300)
	_, err = index.Freeze()
	assert.RequireNoError(t, err)
	for _, err := range []error{<-failures, index.Insert([]Pair{{}})} {
		if !errors.Is(err, durable.ErrCorrupt) {
			t.Errorf("error is %v, expected ErrCorrupt", err)
		}
	}
}
