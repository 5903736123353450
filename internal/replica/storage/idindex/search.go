package idindex

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"

	"github.com/purlane/custody/internal/platform/durable"
)

// prefetchCount is the number of pages that a search requests from the device before it reads the first.
// A goroutine for each blocking read took four times the CPU time; see journal/cold-index-reads.md.
const prefetchCount = 256

// filterPrefetchCount is the number of fingerprints whose part of a filter is loaded into the cache together.
const filterPrefetchCount = 64

// SearchRuns searches the pairs that are on disk, and returns their end.
func (x *Index) SearchRuns(fingerprints []uint64) ([]Candidate, uint64, error) {
	return x.searchPairs(fingerprints, 0, false)
}

// SearchSince searches at least the pairs from the log index begin onwards. It
// reads files only if a memtable was flushed since SearchRuns returned begin.
func (x *Index) SearchSince(fingerprints []uint64, begin uint64) ([]Candidate, error) {
	candidates, _, err := x.searchPairs(fingerprints, begin, true)
	return candidates, err
}

func (x *Index) searchPairs(fingerprints []uint64, begin uint64, includesMemtables bool) ([]Candidate, uint64, error) {
	for x.ctx.Err() == nil {
		var candidates []Candidate
		x.mutex.RLock()
		runs := x.runs
		if includesMemtables {
			candidates = x.active.appendCandidates(candidates, fingerprints)
			for _, table := range x.frozen {
				candidates = table.appendCandidates(candidates, fingerprints)
			}
		}
		x.mutex.RUnlock()
		var searched []*run
		for _, listed := range runs {
			if listed.End > begin {
				searched = append(searched, listed)
			}
		}
		stored, err := x.readCandidates(listLookups(searched, fingerprints))
		// os.ErrClosed means that a merge replaced one of the runs meanwhile.
		if !errors.Is(err, os.ErrClosed) {
			return append(candidates, stored...), x.getDurableEnd(runs), err
		}
	}
	return nil, 0, fmt.Errorf("search %s: %w", x.directory, os.ErrClosed)
}

// lookup is the search for one fingerprint in the pages of one run.
type lookup struct {
	source      *run
	fingerprint uint64
	position    int
}

// listLookups returns the lookups that the filters do not rule out, in the order of each run's pages.
func listLookups(runs []*run, fingerprints []uint64) (lookups []lookup) {
	for _, source := range runs {
		firstOfRun := len(lookups)
		source.filterMutex.RLock()
		for position, fingerprint := range fingerprints {
			if position%filterPrefetchCount == 0 {
				source.prefetchFilter(fingerprints[position:min(position+filterPrefetchCount, len(fingerprints))])
			}
			if source.canContain(fingerprint) {
				lookups = append(lookups, lookup{source, fingerprint, position})
			}
		}
		source.filterMutex.RUnlock()
		slices.SortFunc(lookups[firstOfRun:], func(a, b lookup) int { return cmp.Compare(a.fingerprint, b.fingerprint) })
	}
	return lookups
}

// pageBuffer holds the page that a search has read last. The retries of a batch are in one small run, and share its pages.
type pageBuffer struct {
	source      *run
	number      uint64
	page, pairs []byte
}

func (x *Index) readCandidates(lookups []lookup) (candidates []Candidate, err error) {
	if len(lookups) == 0 {
		return nil, nil
	}
	buffer := pageBuffer{page: make([]byte, pageSize)}
	for batch := range slices.Chunk(lookups, prefetchCount) {
		// The first read needs no prefetch, and a failed prefetch only makes a read slower.
		for i, next := range batch[1:] {
			pageNumber := next.source.getHomePage(next.fingerprint)
			if previous := batch[i]; previous.source != next.source || previous.source.getHomePage(previous.fingerprint) != pageNumber {
				_ = durable.Prefetch(next.source.file, next.source.getPageOffset(pageNumber), pageSize)
			}
		}
		for _, next := range batch {
			if candidates, err = x.appendCandidates(candidates, next, &buffer); err != nil {
				return nil, next.source.checkRead(err)
			}
		}
	}
	return candidates, nil
}

func (x *Index) appendCandidates(candidates []Candidate, next lookup, buffer *pageBuffer) ([]Candidate, error) {
	source := next.source
	for pageNumber := source.getHomePage(next.fingerprint); pageNumber < source.PageCount; pageNumber++ {
		if buffer.source != source || buffer.number != pageNumber {
			pairs, err := x.readPairs(source, buffer.page, pageNumber)
			if err != nil {
				return nil, err
			}
			buffer.source, buffer.number, buffer.pairs = source, pageNumber, pairs
		}
		pairs := buffer.pairs
		count := len(pairs) / pairSize
		slot := sort.Search(count, func(slot int) bool { return decodePair(pairs[slot*pairSize:]).Fingerprint >= next.fingerprint })
		for ; slot < count && decodePair(pairs[slot*pairSize:]).Fingerprint == next.fingerprint; slot++ {
			if index := decodePair(pairs[slot*pairSize:]).Index; index < source.End {
				candidates = append(candidates, Candidate{Position: next.position, Index: index})
			}
		}
		if slot < pageCapacity {
			break // Nothing with this fingerprint overflowed into the next page.
		}
	}
	return candidates, nil
}

// readPairs reads a page of source into page. If it can reconstruct a corrupt one, it
// reports the corruption through onFailure instead of its result.
func (x *Index) readPairs(source *run, page []byte, pageNumber uint64) (pairs []byte, err error) {
	x.pageReadCount.Add(1)
	if err = source.readPages(page, pageNumber); err == nil {
		pairs, err = source.verifyPage(page, pageNumber)
	}
	if !errors.Is(err, durable.ErrCorrupt) {
		return pairs, err
	}
	pairs, parityErr := source.reconstructPage(page, pageNumber)
	if parityErr != nil {
		return nil, errors.Join(err, parityErr)
	}
	if !source.isCorrupt.Swap(true) {
		x.onFailure(err)
	}
	return pairs, nil
}
