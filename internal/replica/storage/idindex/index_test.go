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

var testLimits = Limits{MemtablePairs: 512, UnpartitionedRunPairs: 2500, FilterBytes: 1 << 20}

// testTreeHead covers all log indexes.
var testTreeHead = TreeHead{Size: maxIndex + 1}

func openTestIndex(t *testing.T, directory string) *Index {
	index, err := Open(directory, testLimits, testTreeHead, func(err error) { t.Error(err) })
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = index.Close() })
	index.RecordTreeHead(testTreeHead)
	return index
}

func flushIndex(t testing.TB, index *Index) {
	assert.RequireNoError(t, errors.Join(index.Freeze(), index.WaitDurable(index.GetEnd())))
}

func waitForMerges(index *Index) { _ = index.waitForMerges(index.ctx, 0) }

func TestSearchMatchesMap(t *testing.T) {
	t.Parallel()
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
			index := openTestIndex(t, directory)
			var inserted []uint64
			for round := range 12 {
				pairs := make([]Pair, 1000)
				for i := range pairs {
					pairs[i] = Pair{Fingerprint: generateFingerprint(random), Index: uint64(round)<<44 + uint64(i)<<20}
					model[pairs[i].Fingerprint] = append(model[pairs[i].Fingerprint], pairs[i].Index)
					inserted = append(inserted, pairs[i].Fingerprint)
				}
				assert.RequireNoError(t, index.Insert(pairs, 0))
				if round%5 == 4 {
					flushIndex(t, index)
					assert.RequireNoError(t, index.Close())
					index = openTestIndex(t, directory)
				}
				var fingerprints []uint64
				var expected []Candidate
				for position := range 400 {
					fingerprints = append(fingerprints, generateFingerprint(random))
					if position%2 == 0 {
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

// testLog has one pair for each log index.
type testLog []Pair

func (l *testLog) insertRandomPairs(t *testing.T, index *Index, random *rand.Rand, count int) {
	for range count {
		*l = append(*l, Pair{Fingerprint: random.Uint64() >> (64 - FingerprintBits), Index: uint64(len(*l))})
	}
	assert.RequireNoError(t, l.scanPairs(index.GetEnd(), uint64(len(*l)), index.Insert))
}

func (l *testLog) scanPairs(begin, end uint64, visit func([]Pair, uint64) error) (err error) {
	for ; begin < end && err == nil; begin += 700 {
		err = visit((*l)[begin:min(begin+700, end)], min(begin+700, end))
	}
	return err
}

// searchAllPairs fails the test unless the search fails or finds each pair once.
func (l *testLog) searchAllPairs(t *testing.T, index *Index) error {
	fingerprints := make([]uint64, len(*l))
	for i, pair := range *l {
		fingerprints[i] = pair.Fingerprint
	}
	candidates, err := index.SearchSince(fingerprints, 0)
	if err == nil && (len(candidates) != len(*l) || slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Index != uint64(c.Position) })) {
		t.Fatalf("got %d candidates, which differ from the %d pairs", len(candidates), len(*l))
	}
	return err
}

func buildTestIndex(t *testing.T, directory string) (*Index, *testLog) {
	index, log, random := openTestIndex(t, directory), new(testLog), rand.New(rand.NewPCG(9, 10))
	for range 54 {
		log.insertRandomPairs(t, index, random, 500)
		flushIndex(t, index)
		waitForMerges(index)
	}
	return index, log
}

func TestMergesBoundRunsAndFileSizes(t *testing.T) {
	t.Parallel()
	directory, random := t.TempDir(), rand.New(rand.NewPCG(3, 4))
	index, log := openTestIndex(t, directory), new(testLog)
	for range 80 {
		log.insertRandomPairs(t, index, random, 1+random.IntN(1500))
		flushIndex(t, index)
		waitForMerges(index)
		var unpartitionedCount, partitionRunCount uint64
		for _, source := range index.runs {
			if !isPartitioned(source) {
				unpartitionedCount += source.PairCount
			} else if partitionRunCount++; source.PairCount > uint64(len(*log))/12 {
				t.Fatalf("a run has %d of %d pairs, expected about a sixteenth at most", source.PairCount, len(*log))
			}
		}
		if unpartitionedCount > 4*testLimits.UnpartitionedRunPairs || partitionRunCount > 3*partitionCount {
			t.Fatalf("%d pairs are not partitioned, and the partitions have %d runs", unpartitionedCount, partitionRunCount)
		}
	}
	assert.RequireNoError(t, errors.Join(log.searchAllPairs(t, index), index.Close()))
	if files, err := os.ReadDir(directory); err != nil || len(files) != 2*len(index.runs)+1 {
		t.Fatalf("directory has %d files and error %v, expected the manifest and %d runs with their filters", len(files), err, len(index.runs))
	}
}

func TestOpenRemovesUnfinishedRun(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "0000000000.run"), []byte("torn"), 0o600))
	index := openTestIndex(t, directory)
	new(testLog).insertRandomPairs(t, index, rand.New(rand.NewPCG(5, 6)), 10)
	flushIndex(t, index)
}

func TestOpenKeepsPrefixBeforeMissingRun(t *testing.T) {
	t.Parallel()
	original := t.TempDir()
	index, log := buildTestIndex(t, original)
	assert.RequireNoError(t, index.Close())
	for _, missing := range []*run{index.runs[3], index.runs[len(index.runs)-2], index.runs[len(index.runs)-1]} {
		directory := t.TempDir()
		assert.RequireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS(original)), os.Remove(missing.getPath(directory))))
		reopened := openTestIndex(t, directory)
		if end := reopened.GetEnd(); end != missing.Begin {
			t.Fatalf("without run %+v the index ends at %d", missing.runInfo, end)
		}
		log.insertRandomPairs(t, reopened, nil, 0)
		assert.RequireNoError(t, log.searchAllPairs(t, reopened))
	}
}

func TestRepairRebuildsOnlyCorruptRun(t *testing.T) {
	t.Parallel()
	index, log := buildTestIndex(t, t.TempDir())
	runs := index.listRuns()
	for _, corrupt := range []*run{runs[2], runs[len(runs)-1]} {
		assert.RequireValue(corrupt.file.WriteAt([]byte("damage"), corrupt.getPageOffset(1)))
		_, _, parityOffset := corrupt.getBatch(1)
		assert.RequireValue(corrupt.file.WriteAt([]byte("parity damage"), parityOffset+pageSize))
		for _, err := range []error{index.Scrub(t.Context(), func(int) error { return nil }), log.searchAllPairs(t, index)} {
			if !errors.Is(err, durable.ErrCorrupt) {
				t.Fatalf("error is %v, expected ErrCorrupt", err)
			}
		}
		assert.RequireNoError(t, errors.Join(index.Repair(t.Context(), log.scanPairs), log.searchAllPairs(t, index)))
	}
	if replaced := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return slices.Contains(index.listRuns(), r) }); len(replaced) != 2 {
		t.Fatalf("%d runs were replaced, expected 2", len(replaced))
	}
}

func TestMergeDoesNotCopyCorruption(t *testing.T) {
	t.Parallel()
	random, failures, log := rand.New(rand.NewPCG(7, 8)), make(chan error, 1), new(testLog)
	index, err := Open(t.TempDir(), testLimits, testTreeHead, func(err error) { failures <- err })
	assert.RequireNoError(t, err)
	defer index.Close()
	log.insertRandomPairs(t, index, random, 100)
	flushIndex(t, index)
	assert.RequireValue(index.listRuns()[0].file.WriteAt([]byte("damage"), pageSize))
	log.insertRandomPairs(t, index, random, 300)
	flushIndex(t, index)
	if err := <-failures; !errors.Is(err, durable.ErrCorrupt) {
		t.Fatalf("error is %v, expected ErrCorrupt", err)
	}
	log.insertRandomPairs(t, index, random, 10)
	assert.RequireNoError(t, errors.Join(index.Repair(t.Context(), log.scanPairs), log.searchAllPairs(t, index)))
}

func TestOpenTruncatesToLastTreeHeadWithinLog(t *testing.T) {
	t.Parallel()
	directory, random, log := t.TempDir(), rand.New(rand.NewPCG(11, 12)), new(testLog)
	index := assert.RequireValue(Open(directory, testLimits, TreeHead{}, func(err error) { t.Error(err) }))
	for range 20 {
		log.insertRandomPairs(t, index, random, 500)
		index.RecordTreeHead(TreeHead{Size: index.GetEnd()})
		flushIndex(t, index)
		waitForMerges(index)
	}
	assert.RequireNoError(t, index.Close())

	index = assert.RequireValue(Open(directory, testLimits, TreeHead{Size: 1700}, func(err error) { t.Error(err) }))
	defer index.Close()
	if end, head := index.GetEnd(), index.GetTreeHead(); end != 1500 || head.Size != 1500 {
		t.Fatalf("the index ends at %d and has a tree head of size %d, expected 1500", end, head.Size)
	}
	// Neither a search nor a merge may yield the truncated pairs a second time.
	for range 2 {
		log.insertRandomPairs(t, index, random, 5000)
		assert.RequireNoError(t, log.searchAllPairs(t, index))
		flushIndex(t, index)
		waitForMerges(index)
	}
	if err := index.Insert((*log)[:1], 1); err == nil {
		t.Error("Insert accepted a pair below the end")
	}
}

func TestScrubWritesCorruptManifestAgain(t *testing.T) {
	t.Parallel()
	directory, log := t.TempDir(), new(testLog)
	index := openTestIndex(t, directory)
	log.insertRandomPairs(t, index, rand.New(rand.NewPCG(17, 18)), 100)
	flushIndex(t, index)
	assert.RequireNoError(t, os.Truncate(filepath.Join(directory, manifestName), 50))
	if err := index.Scrub(t.Context(), func(int) error { return nil }); !errors.Is(err, durable.ErrCorrupt) {
		t.Fatalf("Scrub returned %v, expected ErrCorrupt", err)
	}
	assert.RequireNoError(t, index.Close())
	assert.RequireNoError(t, log.searchAllPairs(t, openTestIndex(t, directory)))
}
