package bank

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/purlane/custody/internal/platform/durable"
)

const (
	indexDirectoryName = "index"
	// defaultChunkSize is the number of entries that are sorted in memory, 96 MiB.
	defaultChunkSize = 4 << 20
	// mergeRatio keeps each run that many times larger than the next one.
	mergeRatio = 4
	// maxBatchSize is the limit of a location's offset.
	maxBatchSize = math.MaxUint32
)

// The kinds of key.
const (
	// keyPayment leads from a request ID to its payout.
	keyPayment = iota
	// keyReplacement leads from a first payout's ID to its accepted replacements.
	keyReplacement
	// keyVariant leads from a result of listVariants to its lines in the import.
	keyVariant
	// keySpelling leads from the canonical form of a UUID to the lines that have another
	// spelling of it, as their request ID or in `replaces`.
	keySpelling
	// keyTransfer leads from a beneficiary's account and an amount to the payouts of the batches that have both.
	keyTransfer
)

// indexKey is 128 bits of the SHA-256 of a kind and a request ID. A collision could
// only keep a payout from being paid.
type indexKey struct{ high, low uint64 }

func computeKey[Text string | []byte](kind byte, requestID Text) indexKey {
	hash := sha256.Sum256(append(append(make([]byte, 0, 256), kind), requestID...))
	return decodeKey(hash[:])
}

func decodeKey(data []byte) indexKey {
	return indexKey{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}
}

func (k indexKey) appendBytes(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, k.high), k.low)
}

func compareKeys(a, b indexKey) int {
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	}
	return cmp.Compare(a.low, b.low)
}

// location identifies a line. For the import, which has no limit of size, it is the offset. For a batch it is
// batchFlag, the ordinal and a 32-bit offset, so later lines have larger locations.
type location uint64

const batchFlag location = 1 << 63

// The keyPayment of an imported payout has one of these in place of its offset.
const (
	bareIDLocation location = iota
	importedMessageLocation
)

func newLocation(ordinal int, offset int64) location {
	if ordinal == 0 {
		return location(offset)
	}
	return batchFlag | location(ordinal)<<32 | location(offset)
}

// getBatch returns the ordinal, which is 0 for the import.
func (l location) getBatch() int {
	if l < batchFlag {
		return 0
	}
	return int((l - batchFlag) >> 32)
}

func (l location) getOffset() int64 {
	if l < batchFlag {
		return int64(l)
	}
	return int64(uint32(l))
}

type indexEntry struct {
	key indexKey
	at  location
}

// compareEntries puts the latest entry of a key first.
func compareEntries(a, b indexEntry) int {
	if order := compareKeys(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Compare(b.at, a.at)
}

// index finds the accepted payouts. It is derived from the batch files. It has no
// manifest: a run's name holds its range of batches and their digest, so a run of
// another ledger or history is never used. Concurrent lookups are safe.
type index struct {
	directory string
	chunkSize int
	// runs covers the batches from 0 without a gap, in order.
	runs []*run
}

const (
	// runNamePrefix hides a run from a program that knows only an earlier version, which then rebuilds the index.
	runNamePrefix = "v4-"
	runNameFormat = "%d-%d-%x.run"
)

var runVersionSyntax = regexp.MustCompile(`^v\d+-`)

// openRuns opens the longest intact runs that match digests, and removes all other files.
func (x *index) openRuns(digests []digest) error {
	if err := durable.CreateDirectory(x.directory); err != nil {
		return err
	}
	files, err := os.ReadDir(x.directory)
	if err != nil {
		return err
	}
	var candidates []runRange
	for _, file := range files {
		var parsed runRange
		if _, err := fmt.Sscanf(runVersionSyntax.ReplaceAllString(file.Name(), ""), runNameFormat, &parsed.first, &parsed.last, new([]byte)); err != nil || parsed.last < parsed.first || parsed.first < 0 {
			continue
		}
		if parsed.last >= len(digests) {
			return newDamagedError("the index has batch %d of this ledger, but the journal has only %d", parsed.last, len(digests)-1)
		}
		if strings.HasPrefix(file.Name(), runNamePrefix) {
			parsed.digest = digests[parsed.last]
			candidates = append(candidates, parsed)
		}
	}
	slices.SortFunc(candidates, func(a, b runRange) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last)) })
	for _, candidate := range candidates {
		if candidate.first != x.getNextBatch() {
			continue
		}
		opened, err := openRun(filepath.Join(x.directory, candidate.formatName()), candidate)
		if err == nil {
			x.runs = append(x.runs, opened)
		} else if !errors.Is(err, durable.ErrCorrupt) {
			return err
		}
	}
	return x.removeUnusedFiles()
}

func (x *index) removeUnusedFiles() error {
	files, err := os.ReadDir(x.directory)
	for _, file := range files {
		if !slices.ContainsFunc(x.runs, func(used *run) bool { return used.formatName() == file.Name() }) {
			err = errors.Join(err, os.Remove(filepath.Join(x.directory, file.Name())))
		}
	}
	return err
}

// getNextBatch returns the first batch that the index lacks.
func (x *index) getNextBatch() int {
	if len(x.runs) == 0 {
		return 0
	}
	return x.runs[len(x.runs)-1].last + 1
}

func (x *index) closeRuns() {
	closeRuns(x.runs)
	x.runs = nil
}

// visitLocations calls visit with the locations of key, the latest first, until it returns false.
func (x *index) visitLocations(key indexKey, visit func(location) bool) error {
	for _, source := range slices.Backward(x.runs) {
		if isStopped, err := source.visitLocations(key, visit); isStopped || err != nil {
			return err
		}
	}
	return nil
}

// findLocation returns the latest location of key.
func (x *index) findLocation(key indexKey) (at location, found bool, err error) {
	err = x.visitLocations(key, func(latest location) bool {
		at, found = latest, true
		return false
	})
	return at, found, err
}

// listLocations returns all locations of key, the latest first.
func (x *index) listLocations(key indexKey) (locations []location, err error) {
	err = x.visitLocations(key, func(at location) bool {
		locations = append(locations, at)
		return true
	})
	return locations, err
}

// discardIfCorrupt removes the index if err reports its corruption, so that the next
// call rebuilds it. No lookup may be running.
func (x *index) discardIfCorrupt(err error) error {
	if !errors.Is(err, durable.ErrCorrupt) {
		return err
	}
	x.closeRuns()
	return errors.Join(fmt.Errorf("the index was damaged and is removed; the next run rebuilds it: %w", err), x.removeUnusedFiles())
}

// addBatches writes one run of the batches that the index lacks, and of the runs that
// are not much larger. scanBatch yields the entries of one batch. A crash leaves the
// old runs, or the new one.
func (x *index) addBatches(digests []digest, scanBatch func(number int, addEntry func(indexEntry) error) error) (err error) {
	target := runRange{first: x.getNextBatch(), last: len(digests) - 1, digest: digests[len(digests)-1]}
	if target.first > target.last {
		return nil
	}
	var chunks []*run
	defer func() {
		closeRuns(chunks)
		err = errors.Join(x.discardIfCorrupt(err), x.removeUnusedFiles())
	}()
	var entries []indexEntry
	addEntry := func(entry indexEntry) error {
		entries = append(entries, entry)
		if len(entries) < x.chunkSize {
			return nil
		}
		chunk, err := writeRun(filepath.Join(x.directory, fmt.Sprint("chunk-", len(chunks))), target, []*cursor{newMemoryCursor(entries)})
		if err == nil {
			chunks, entries = append(chunks, chunk), entries[:0]
		}
		return err
	}
	for number := target.first; number <= target.last; number++ {
		if err := scanBatch(number, addEntry); err != nil {
			return err
		}
	}

	pageCount, keptCount := (len(chunks)*x.chunkSize+len(entries))/pageCapacity+1, len(x.runs)
	for keptCount > 0 && len(x.runs[keptCount-1].firstKeys) < mergeRatio*pageCount {
		keptCount--
		pageCount += len(x.runs[keptCount].firstKeys)
		target.first = x.runs[keptCount].first
	}
	sources := []*cursor{newMemoryCursor(entries)}
	for _, source := range slices.Concat(chunks, x.runs[keptCount:]) {
		sources = append(sources, &cursor{source: source})
	}
	merged, err := writeRun(filepath.Join(x.directory, target.formatName()), target, sources)
	if err != nil {
		return err
	}
	closeRuns(x.runs[keptCount:])
	x.runs = append(x.runs[:keptCount], merged)
	return nil
}
