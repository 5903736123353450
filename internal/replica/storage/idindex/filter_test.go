package idindex

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/test/assert"
)

// waitForFilters returns once every filter that fits the limit is in memory.
func waitForFilters(t testing.TB, index *Index) Statistics {
	for deadline := time.Now().Add(time.Minute); index.balanceFilters() != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the filters are not loaded: %+v", index.GetStatistics())
		}
	}
	return index.GetStatistics()
}

// measureFreshSearch returns the pages read for each fingerprint that the index lacks.
func measureFreshSearch(t testing.TB, index *Index) float64 {
	random, fingerprints := rand.New(rand.NewPCG(13, 14)), make([]uint64, 20_000)
	for i := range fingerprints {
		fingerprints[i] = random.Uint64() >> (64 - FingerprintBits)
	}
	before := index.GetStatistics().PageReadCount
	// The fingerprints of one search would share the few pages of a small index.
	for i := range fingerprints {
		if candidates, err := index.SearchSince(fingerprints[i:i+1], 0); err != nil || len(candidates) > 0 {
			t.Fatalf("a fresh fingerprint has candidates %v and error %v", candidates, err)
		}
	}
	return float64(index.GetStatistics().PageReadCount-before) / float64(len(fingerprints))
}

func TestFiltersSaveReadsWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	index, log := buildTestIndex(t, directory)
	assert.RequireNoError(t, index.Close())
	for _, test := range []struct {
		filterBytes        uint64
		minReads, maxReads float64
	}{{1 << 20, 0, 0.05}, {20_000, 0.2, 2}, {0, 2, 10}} {
		limits := testLimits
		limits.FilterBytes = test.filterBytes
		index := assert.RequireValue(Open(directory, limits, testTreeHead, func(err error) { t.Error(err) }))
		statistics := waitForFilters(t, index)
		if reads := measureFreshSearch(t, index); reads < test.minReads || reads > test.maxReads {
			t.Errorf("with %+v a fresh fingerprint costs %.3f reads: %+v", test, reads, statistics)
		}
		assert.RequireNoError(t, errors.Join(log.searchAllPairs(t, index), index.Close()))
	}
}

// measureGrowth inserts stepCount times stepSize random pairs. After each step, once the merges have
// ended, it calls visit with the reads of a fresh fingerprint.
func measureGrowth(t testing.TB, index *Index, stepCount, stepSize int, visit func(reads float64, statistics Statistics)) {
	random, pairs := rand.New(rand.NewPCG(15, 16)), make([]Pair, stepSize)
	index.RecordTreeHead(testTreeHead)
	for range stepCount {
		for i := range pairs {
			pairs[i] = Pair{Fingerprint: random.Uint64() >> (64 - FingerprintBits), Index: index.GetEnd() + uint64(i)}
		}
		assert.RequireNoError(t, index.Insert(pairs, 0))
		flushIndex(t, index)
		waitForMerges(index)
		statistics := waitForFilters(t, index)
		visit(measureFreshSearch(t, index), statistics)
	}
}

// The index grows to 20 times the pairs for which the filters have memory.
func TestFreshSearchReadsOneRunAtAnySize(t *testing.T) {
	t.Parallel()
	const stepSize = 8000
	limits := Limits{MemtablePairs: stepSize / 2, UnpartitionedRunPairs: stepSize - 1, FilterBytes: stepSize * 6 / 5}
	index := assert.RequireValue(Open(t.TempDir(), limits, testTreeHead, func(err error) { t.Error(err) }))
	defer index.Close()
	measureGrowth(t, index, 20, stepSize, func(reads float64, statistics Statistics) {
		if reads > 1.1 || statistics.UnfilteredRunCount > partitionCount {
			t.Fatalf("with %d pairs a fresh fingerprint costs %.3f reads, expected at most 1.1: %+v", index.GetEnd(), reads, statistics)
		}
	})
}

func TestFilterOfSeveralShardsHasEveryPair(t *testing.T) {
	t.Parallel()
	limits := Limits{MemtablePairs: 2*pairsPerShard + 1000, UnpartitionedRunPairs: 1 << 20, FilterBytes: 1 << 30}
	index := assert.RequireValue(Open(t.TempDir(), limits, TreeHead{}, func(err error) { t.Error(err) }))
	defer index.Close()
	new(testLog).insertRandomPairs(t, index, rand.New(rand.NewPCG(15, 16)), limits.MemtablePairs)
	flushIndex(t, index)
	// The scrubber looks each pair up in the filter.
	assert.RequireNoError(t, index.Scrub(t.Context(), func(int) error { return nil }))
	only := index.listRuns()[0]
	if size := only.getFilterSize(); only.countShards() != 3 || size == 0 || size > only.estimateFilterSize() {
		t.Errorf("the filter has %d shards and %d bytes, expected 3 and at most %d", only.countShards(), size, only.estimateFilterSize())
	}
	if reads := measureFreshSearch(t, index); reads > 0.006 {
		t.Errorf("a fresh fingerprint costs %.4f reads, expected about 1/256", reads)
	}
}

// Unsynced data of a merge delays the sync of a block on the same device.
func TestLargeFilterIsSyncedInSteps(t *testing.T) {
	t.Parallel()
	directory, limits := t.TempDir(), Limits{MemtablePairs: 2 * shardsPerSync * pairsPerShard, UnpartitionedRunPairs: 1 << 30, FilterBytes: 1 << 30}
	var syncedSize, maxStepSize int64
	durabletest.SetSyncHook(t, directory, func(file *os.File) error {
		info, err := file.Stat()
		if err == nil && strings.HasPrefix(info.Name(), ".tmp-") {
			syncedSize, maxStepSize = info.Size(), max(maxStepSize, info.Size()-syncedSize)
		}
		return err
	})
	index := assert.RequireValue(Open(directory, limits, TreeHead{}, func(err error) { t.Error(err) }))
	defer index.Close()
	new(testLog).insertRandomPairs(t, index, rand.New(rand.NewPCG(23, 24)), limits.MemtablePairs)
	flushIndex(t, index)
	if maxStepSize == 0 || maxStepSize > syncedSize/2 {
		t.Errorf("one sync wrote %d of the filter's %d bytes, expected at most half", maxStepSize, syncedSize)
	}
}

func TestMissingCorruptAndMismatchedFiltersAreBuiltAgain(t *testing.T) {
	t.Parallel()
	directory, otherDirectory := t.TempDir(), t.TempDir()
	index, log := buildTestIndex(t, directory)
	assert.RequireNoError(t, index.Close())
	runs := index.runs
	expected := assert.RequireValue(os.ReadFile(runs[1].getFilterPath()))

	// An index with another key writes an empty filter for a run with the same number and counts.
	mismatched := assert.RequireValue(openRun(directory, runs[2].runInfo))
	defer mismatched.Close()
	mismatched.End = 0
	assert.RequireNoError(t, openTestIndex(t, otherDirectory).writeFilter(mismatched))
	assert.RequireNoError(t, os.Remove(runs[0].getFilterPath()))
	assert.RequireNoError(t, os.WriteFile(runs[1].getFilterPath(), slices.Concat(expected[:40], make([]byte, len(expected)-40)), 0o600))

	failures := make(chan error, len(runs))
	index = assert.RequireValue(Open(directory, testLimits, testTreeHead, func(err error) { failures <- err }))
	defer index.Close()
	assert.RequireNoError(t, log.searchAllPairs(t, index))
	if statistics := waitForFilters(t, index); statistics.UnfilteredRunCount != 0 || len(failures) != 2 {
		t.Fatalf("the index has %+v and reported %d failures, expected all filters and 2", statistics, len(failures))
	}
	assert.RequireNoError(t, log.searchAllPairs(t, index))
	if actual := assert.RequireValue(os.ReadFile(runs[1].getFilterPath())); !slices.Equal(actual, expected) {
		t.Error("the damaged filter was not built again")
	}
}

func TestScrubFindsCorruptFilterInMemoryAndOnDisk(t *testing.T) {
	t.Parallel()
	index, log := buildTestIndex(t, t.TempDir())
	corrupt := index.listRuns()[0]
	for _, corruption := range []func(){
		func() { clear(corrupt.filter.shards[0].fingerprints) },
		func() { assert.RequireNoError(t, os.Truncate(corrupt.getFilterPath(), 50)) },
	} {
		corruption()
		if err := index.Scrub(t.Context(), func(int) error { return nil }); !errors.Is(err, durable.ErrCorrupt) {
			t.Fatalf("Scrub returned %v, expected ErrCorrupt", err)
		}
		assert.RequireNoError(t, log.searchAllPairs(t, index))
		waitForFilters(t, index)
		assert.RequireNoError(t, index.Scrub(t.Context(), func(int) error { return nil }))
	}
}

// The scrubber reports the corruption a second time between the rename of the new file and its read.
func TestFilterDiscardedDuringItsRebuildDoesNotStopIndex(t *testing.T) {
	t.Parallel()
	directory, log := t.TempDir(), new(testLog)
	index := openTestIndex(t, directory)
	log.insertRandomPairs(t, index, rand.New(rand.NewPCG(19, 20)), 100)
	flushIndex(t, index)
	corrupt := index.listRuns()[0]
	discardOnce := sync.OnceFunc(func() { index.discardFilter(corrupt) })
	durabletest.SetSyncHook(t, directory, func(file *os.File) error {
		if file.Name() == directory {
			discardOnce()
		}
		return nil
	})
	assert.RequireNoError(t, os.Truncate(corrupt.getFilterPath(), 50))
	if err := index.Scrub(t.Context(), skipThrottling); !errors.Is(err, durable.ErrCorrupt) {
		t.Fatalf("Scrub returned %v, expected ErrCorrupt", err)
	}
	assert.RequireNoError(t, index.Repair(t.Context(), log.scanPairs))
	assert.RequireNoError(t, index.verifyFilterFile(t.Context(), corrupt, skipThrottling))
	assert.RequireNoError(t, index.Insert(nil, 0))
}

// Commit 6d969cb wrote the files, whose runs end with Bloom filters.
func TestReleasedIndexOpensAndGainsFilters(t *testing.T) {
	t.Parallel()
	directory, log := t.TempDir(), make(testLog, 3300)
	assert.RequireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", "version2"))))
	for i := range log {
		log[i] = Pair{Fingerprint: uint64(i+1) * 0x9e3779b97f4a7c15 >> (64 - FingerprintBits), Index: uint64(i)}
	}
	index := openTestIndex(t, directory)
	if statistics := waitForFilters(t, index); index.GetEnd() != uint64(len(log)) || statistics.UnfilteredRunCount != 0 {
		t.Fatalf("the index ends at %d and has %+v, expected %d pairs and all filters", index.GetEnd(), statistics, len(log))
	}
	assert.RequireNoError(t, log.searchAllPairs(t, index))
}

func TestBulkLoadBuildsFiltersOnlyAtItsEnd(t *testing.T) {
	t.Parallel()
	const stepSize = 1000
	// The load leaves runs of all fingerprints that are too large for the filters' memory.
	limits := Limits{MemtablePairs: stepSize, UnpartitionedRunPairs: 8 * stepSize, FilterBytes: 8 * stepSize}
	index := assert.RequireValue(Open(t.TempDir(), limits, testTreeHead, func(err error) { t.Error(err) }))
	defer index.Close()
	index.StartBulkLoad()
	random, pairs, fingerprints := rand.New(rand.NewPCG(17, 18)), make([]Pair, stepSize), []uint64(nil)
	for range 32 {
		for i := range pairs {
			pairs[i] = Pair{Fingerprint: random.Uint64() >> (64 - FingerprintBits), Index: uint64(len(fingerprints))}
			fingerprints = append(fingerprints, pairs[i].Fingerprint)
		}
		assert.RequireNoError(t, index.Insert(pairs, 0))
		flushIndex(t, index)
		waitForMerges(index)
	}
	if statistics := index.GetStatistics(); statistics.FilterBytes > 0 {
		t.Errorf("the bulk load has %+v, expected no filter", statistics)
	}
	assert.RequireNoError(t, index.WaitForFastSearches(t.Context()))
	if reads := measureFreshSearch(t, index); reads > 1.1 {
		t.Errorf("a fresh fingerprint costs %.3f reads, expected at most 1.1: %+v", reads, index.GetStatistics())
	}
	candidates := assert.RequireValue(index.SearchSince(fingerprints, 0))
	if len(candidates) != len(fingerprints) || slices.ContainsFunc(candidates, func(found Candidate) bool { return found.Index != uint64(found.Position) }) {
		t.Errorf("the search has %d candidates, expected the own index for each of %d fingerprints", len(candidates), len(fingerprints))
	}
}

// Each round closes the index during the merges of a bulk load or of its end, and inserts again what was not durable.
func TestInterruptedBulkLoadLosesNoPair(t *testing.T) {
	t.Parallel()
	const stepSize, roundCount = 500, 12
	limits, directory := Limits{MemtablePairs: stepSize, UnpartitionedRunPairs: 8 * stepSize, FilterBytes: 8 * stepSize}, t.TempDir()
	random, fingerprints := rand.New(rand.NewPCG(19, 20)), make([]uint64, 5*stepSize*roundCount)
	pairs := make([]Pair, len(fingerprints))
	for i := range pairs {
		fingerprints[i] = random.Uint64() >> (64 - FingerprintBits)
		pairs[i] = Pair{Fingerprint: fingerprints[i], Index: uint64(i)}
	}
	for round := 1; round <= roundCount; round++ {
		index, end := assert.RequireValue(Open(directory, limits, testTreeHead, func(err error) { t.Error(err) })), 5*stepSize*round
		index.RecordTreeHead(testTreeHead)
		index.StartBulkLoad()
		assert.RequireNoError(t, index.Insert(pairs[index.GetEnd():end], 0))
		if round%3 == 0 {
			flushIndex(t, index)
			waitForMerges(index)
			index.isBulkLoading.Store(false)
			index.changed.Broadcast()
		}
		candidates := assert.RequireValue(index.SearchSince(fingerprints[:end], 0))
		if len(candidates) != end || slices.ContainsFunc(candidates, func(found Candidate) bool { return found.Index != uint64(found.Position) }) {
			t.Errorf("round %d has %d candidates, expected the own index for each of %d fingerprints", round, len(candidates), end)
		}
		assert.RequireNoError(t, index.Close())
	}
}
