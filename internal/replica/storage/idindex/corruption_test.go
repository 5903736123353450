package idindex

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/assert"
)

func buildSingleRunIndex(t *testing.T, directory string, seed uint64) (*Index, *testLog) {
	index, log := openTestIndex(t, directory), new(testLog)
	log.insertRandomPairs(t, index, rand.New(rand.NewPCG(seed, 0)), 100)
	flushIndex(t, index)
	return index, log
}

func requireScrubFindsCorruption(t *testing.T, index *Index) {
	t.Helper()
	if err := index.Scrub(t.Context(), skipThrottling); !errors.Is(err, durable.ErrCorrupt) {
		t.Fatalf("Scrub returned %v, expected ErrCorrupt", err)
	}
}

func TestOpenDiscardsRunOfAnotherIndex(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"0000000000.run", manifestName} {
		directory, otherDirectory := t.TempDir(), t.TempDir()
		index, _ := buildSingleRunIndex(t, directory, 1)
		other, _ := buildSingleRunIndex(t, otherDirectory, 2)
		assert.RequireNoError(t, errors.Join(index.Close(), other.Close(), os.Rename(filepath.Join(otherDirectory, name), filepath.Join(directory, name))))
		index = openTestIndex(t, directory)
		if end, err := index.GetEnd(), index.CheckOpenedFiles(); end != 0 || err == nil {
			t.Errorf("with another index's %s, the index ends at %d and reports %v, expected 0 and the damage", name, end, err)
		}
	}
}

func TestFilesChangedUnderOpenIndexAreRepaired(t *testing.T) {
	t.Parallel()
	const runName = "0000000000.run"
	for name, corruption := range map[string]func(directory, otherDirectory string) error{
		"deleted run":       func(directory, _ string) error { return os.Remove(filepath.Join(directory, runName)) },
		"deleted directory": func(directory, _ string) error { return os.RemoveAll(directory) },
		"replaced run": func(directory, otherDirectory string) error {
			return os.Rename(filepath.Join(otherDirectory, runName), filepath.Join(directory, runName))
		},
		"overwritten run": func(directory, otherDirectory string) error {
			return os.WriteFile(filepath.Join(directory, runName), assert.RequireValue(os.ReadFile(filepath.Join(otherDirectory, runName))), 0o600)
		},
		"replaced manifest": func(directory, otherDirectory string) error {
			return os.Rename(filepath.Join(otherDirectory, manifestName), filepath.Join(directory, manifestName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, otherDirectory := t.TempDir(), t.TempDir()
			index, log := buildSingleRunIndex(t, directory, 1)
			buildSingleRunIndex(t, otherDirectory, 2)
			assert.RequireNoError(t, corruption(directory, otherDirectory))
			_ = log.searchAllPairs(t, index) // It fails the test on a wrong answer.
			requireScrubFindsCorruption(t, index)
			assert.RequireNoError(t, errors.Join(index.Repair(t.Context(), log.scanPairs), index.Close()))
			assert.RequireNoError(t, log.searchAllPairs(t, openTestIndex(t, directory)))
		})
	}
}

func TestOneScrubFindsEveryCorruptRun(t *testing.T) {
	t.Parallel()
	index, log := buildTestIndex(t, t.TempDir())
	runs := index.listRuns()
	for _, corrupt := range []*run{runs[0], runs[5]} {
		assert.RequireValue(corrupt.file.WriteAt([]byte("damage"), pageSize))
	}
	assert.RequireValue(runs[7].file.WriteAt([]byte("damage"), runs[7].getTrailerOffset()-pageSize))
	requireScrubFindsCorruption(t, index)
	assert.RequireNoError(t, index.Repair(t.Context(), log.scanPairs))
	assert.RequireNoError(t, index.Scrub(t.Context(), skipThrottling))
}

func TestFlippedBitOfFilterInMemoryHidesNoPair(t *testing.T) {
	t.Parallel()
	index, log := buildSingleRunIndex(t, t.TempDir(), 1)
	memory := index.listRuns()[0].filter.memory
	for bit := range 8 * len(memory) {
		memory[bit/8] ^= 1 << (bit % 8)
		assert.RequireNoError(t, log.searchAllPairs(t, index))
		memory[bit/8] ^= 1 << (bit % 8)
	}
}

// No search waits for Repair, which reads all entries that the run covers.
func TestSearchReconstructsCorruptPages(t *testing.T) {
	t.Parallel()
	limits := Limits{MemtablePairs: 2*pagesPerBatch*pairsPerHome + 2000, UnpartitionedRunPairs: 1 << 20, FilterBytes: 1 << 30}
	failures, log := make(chan error, 1), new(testLog)
	index := assert.RequireValue(Open(t.TempDir(), limits, TreeHead{}, func(err error) { failures <- err }))
	defer index.Close()
	log.insertRandomPairs(t, index, rand.New(rand.NewPCG(21, 22)), limits.MemtablePairs)
	flushIndex(t, index)
	assert.RequireNoError(t, index.Scrub(t.Context(), skipThrottling))
	corrupt := index.listRuns()[0]
	for _, pageNumber := range []uint64{3, 2*pagesPerBatch - parityPageCount, corrupt.PageCount - parityPageCount} {
		assert.RequireValue(corrupt.file.WriteAt(make([]byte, paritySize), corrupt.getPageOffset(pageNumber)))
	}
	assert.RequireNoError(t, log.searchAllPairs(t, index))
	if len(failures) != 1 {
		t.Fatal("the search did not report the damage")
	}
	assert.RequireNoError(t, errors.Join(index.Repair(t.Context(), log.scanPairs), log.searchAllPairs(t, index)))
	if slices.Contains(index.listRuns(), corrupt) {
		t.Error("the damaged run was not built again")
	}
}
