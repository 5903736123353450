package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"sync/atomic"

	"github.com/purlane/custody/internal/platform/durable"
)

var runFormat = durable.Format{Magic: "CSTDIRUN", Version: 2}

// A run file is a header padded to one page, the pages of pairs, and an optional
// filter with its checksum. A page is up to 84 pairs of fingerprint (6) and
// index (6), zero padding, the pair count (1) and a checksum.
//
// Pairs are sorted by fingerprint. Each is in its home page, which follows from
// the fingerprint and the run's pair count, or, if that is full, in the first
// later page with room. So a lookup needs no table in memory.
const (
	pageSize        = 1024
	pairSize        = 12
	pageCapacity    = 84
	pairsPerHome    = 72
	pageCountOffset = pageSize - durable.ChecksumSize - 1

	filterBitsPerPair = 12
)

// runInfo is a run's record in the manifest.
type runInfo struct {
	Number        uint64
	PairCount     uint64
	PageCount     uint64
	HomePageCount uint64
	FilterWords   uint64
	// The run has the pairs of the log indexes [Begin, End) that are in Partition.
	// After a truncation its file also has pairs from End onwards, which reads skip.
	Begin, End uint64
	Partition  partition
}

// partition is a range of fingerprints: all of them, or from 1 to partitionCount
// one of that many equal parts. Only a run of all fingerprints has a filter.
type partition uint8

const (
	allFingerprints partition = 0
	partitionBits             = 4
	partitionCount            = 1 << partitionBits
)

func (p partition) containsFingerprint(fingerprint uint64) bool {
	return p == allFingerprints || fingerprint>>(FingerprintBits-partitionBits) == uint64(p-1)
}

func (r *runInfo) getHomePage(fingerprint uint64) uint64 {
	if r.Partition != allFingerprints {
		fingerprint <<= partitionBits
	}
	return scaleFingerprint(fingerprint, r.HomePageCount)
}

func (r *runInfo) getPath(directory string) string {
	return filepath.Join(directory, fmt.Sprintf("%010d.run", r.Number))
}

// getChecksumSeed binds a page to its run and its position.
func (r *runInfo) getChecksumSeed(pageNumber uint64) int64 {
	return int64(r.Number*0x9e3779b97f4a7c15 + pageNumber)
}

func getPageOffset(pageNumber uint64) int64 { return int64(pageNumber+1) * pageSize }

// run is an immutable sorted file of pairs.
type run struct {
	runInfo
	file   *os.File
	filter filter
	// isMerging is guarded by Index.mutex.
	isMerging bool
	isDamaged atomic.Bool
}

// checkRead marks the run as damaged if err reports corruption, and returns err.
func (r *run) checkRead(err error) error {
	if errors.Is(err, durable.ErrCorrupt) {
		r.isDamaged.Store(true)
	}
	return err
}

// filter is a Bloom filter that keeps each fingerprint's bits in one word.
type filter []uint64

func (f filter) locateBits(fingerprint uint64) (word *uint64, mask uint64) {
	mixed := fingerprint * 0x9e3779b97f4a7c15
	mask = 1<<(mixed>>58) | 1<<(mixed>>52&63) | 1<<(mixed>>46&63) | 1<<(mixed>>40&63) | 1<<(mixed>>34&63)
	return &f[scaleFingerprint(fingerprint, uint64(len(f)))], mask
}

func openRun(directory string, info runInfo) (*run, error) {
	file, err := durable.OpenFile(info.getPath(directory), os.O_RDONLY, runFormat, int64(info.Number))
	if err != nil {
		return nil, err
	}
	// The filter, even if empty, ends the file, so this also detects truncation.
	data := make([]byte, 8*info.FilterWords+durable.ChecksumSize)
	if err := errors.Join(durable.ReadAt(file, data, getPageOffset(info.PageCount)), durable.DisableReadahead(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if _, ok := durable.VerifyChecksum(data, info.getChecksumSeed(info.PageCount)); !ok {
		return nil, errors.Join(durable.NewCorruptError("filter of %s fails its checksum", file.Name()), file.Close())
	}
	opened := &run{runInfo: info, file: file, filter: make(filter, info.FilterWords)}
	for i := range opened.filter {
		opened.filter[i] = binary.BigEndian.Uint64(data[8*i:])
	}
	return opened, nil
}

// verifyPage returns the pairs of a page that was read from the run.
func (r *run) verifyPage(page []byte, pageNumber uint64) ([]byte, error) {
	if _, ok := durable.VerifyChecksum(page, r.getChecksumSeed(pageNumber)); !ok || page[pageCountOffset] > pageCapacity {
		return nil, durable.NewCorruptError("page %d of %s fails its checksum", pageNumber, r.file.Name())
	}
	return page[:int(page[pageCountOffset])*pairSize], nil
}

func decodePair(data []byte) Pair {
	return Pair{Fingerprint: binary.BigEndian.Uint64(data) >> 16, Index: binary.BigEndian.Uint64(data[4:]) & maxIndex}
}

func encodePair(data []byte, pair Pair) {
	binary.BigEndian.PutUint64(data, pair.Fingerprint<<16|pair.Index>>32)
	binary.BigEndian.PutUint32(data[8:], uint32(pair.Index))
}

// appendCandidates searches the run. fingerprints[0] has position firstPosition.
func (r *run) appendCandidates(candidates []Candidate, fingerprints []uint64, firstPosition int, page []byte) ([]Candidate, error) {
	for i, fingerprint := range fingerprints {
		if !r.Partition.containsFingerprint(fingerprint) {
			continue
		}
		if len(r.filter) > 0 {
			if word, mask := r.filter.locateBits(fingerprint); *word&mask != mask {
				continue
			}
		}
		for pageNumber := r.getHomePage(fingerprint); pageNumber < r.PageCount; pageNumber++ {
			if err := durable.ReadAt(r.file, page, getPageOffset(pageNumber)); err != nil {
				return nil, err
			}
			pairs, err := r.verifyPage(page, pageNumber)
			if err != nil {
				return nil, err
			}
			count := len(pairs) / pairSize
			slot := sort.Search(count, func(slot int) bool { return decodePair(pairs[slot*pairSize:]).Fingerprint >= fingerprint })
			for ; slot < count && decodePair(pairs[slot*pairSize:]).Fingerprint == fingerprint; slot++ {
				if index := decodePair(pairs[slot*pairSize:]).Index; index < r.End {
					candidates = append(candidates, Candidate{Position: firstPosition + i, Index: index})
				}
			}
			if slot < pageCapacity {
				break // Nothing with this fingerprint overflowed into the next page.
			}
		}
	}
	return candidates, nil
}
