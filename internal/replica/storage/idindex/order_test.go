package idindex

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

// The settings decide which merges split their result, and they change at a start and during a merge.
func TestRepairsAndChangedSettingsLoseNoPair(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			directory, random, log := t.TempDir(), rand.New(rand.NewPCG(seed, 23)), new(testLog)
			filterSizes := []uint64{1 << 10, 8 << 10, 1 << 20, 1 << 20}
			var index *Index
			reopenIndex := func() {
				limits := Limits{MemtablePairs: 512, UnpartitionedRunPairs: 500 << random.IntN(6), FilterBytes: filterSizes[random.IntN(len(filterSizes))]}
				index = assert.RequireValue(Open(directory, limits, testTreeHead, func(err error) {
					if errors.Is(err, ErrStopped) {
						t.Error(err)
					}
				}))
				index.RecordTreeHead(testTreeHead)
			}
			reopenIndex()
			defer func() { _ = index.Close() }()
			for range 60 {
				switch runs := index.listRuns(); {
				case len(runs) == 0 || random.IntN(3) == 0:
					log.insertRandomPairs(t, index, random, 1+random.IntN(1500))
					flushIndex(t, index)
				case random.IntN(4) == 0:
					assert.RequireNoError(t, index.Close())
					reopenIndex()
				case random.IntN(3) == 0:
					index.SetFilterBytes(filterSizes[random.IntN(len(filterSizes))])
				default:
					// Half of the repairs are of the few runs of all fingerprints.
					if unpartitioned := slices.DeleteFunc(slices.Clone(runs), isPartitioned); len(unpartitioned) > 0 && random.IntN(2) == 0 {
						runs = unpartitioned
					}
					runs[random.IntN(len(runs))].isCorrupt.Store(true)
					assert.RequireNoError(t, index.Repair(t.Context(), log.scanPairs))
				}
				assert.RequireNoError(t, errors.Join(checkRunOrder(index.listRuns()), log.searchAllPairs(t, index)))
			}
		})
	}
}

// An earlier release has written the manifest.
func TestOpenDiscardsRunsOutOfOrder(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	index, log := buildTestIndex(t, directory)
	assert.RequireNoError(t, index.Close())
	reversed := slices.Clone(index.runs)
	slices.Reverse(reversed)
	assert.RequireNoError(t, index.writeManifest(reversed))
	index = openTestIndex(t, directory)
	if end, err := index.GetEnd(), index.CheckOpenedFiles(); end != 0 || !errors.Is(err, durable.ErrCorrupt) {
		t.Fatalf("the index ends at %d and reports %v, expected 0 and the damage", end, err)
	}
	log.insertRandomPairs(t, index, nil, 0)
	assert.RequireNoError(t, log.searchAllPairs(t, index))
}
