package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/platform/durable"
)

// The checksums of version 2 depend only on the run's number, which every index has.
var (
	runFormat         = durable.Format{Magic: "CSTDIRUN", Version: 3}
	runFormatVersion2 = durable.Format{Magic: "CSTDIRUN", Version: 2}
)

// A run file is a header padded to one page, the pages of pairs with their parity, and a trailer
// of at least 4 bytes, which is not used. A page is up to 84 pairs of fingerprint (6) and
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

	runExtension    = ".run"
	filterExtension = ".filter"
)

// runInfo is a run's record in the manifest.
type runInfo struct {
	Number        uint64
	PairCount     uint64
	PageCount     uint64
	HomePageCount uint64
	// Salt binds the checksums to the index and to the run's content. It is 0 for a run of version 2.
	Salt uint64
	// The run has the pairs of the log indexes [Begin, End) that are in Partition. The
	// partition has no pair between the End of the previous run and Begin.
	// After a truncation its file also has pairs from End onwards, which reads skip.
	Begin, End uint64
	Partition  partition
}

// partition is a range of fingerprints: all of them, or from 1 to partitionCount
// one of that many equal parts.
type partition uint8

const (
	allFingerprints partition = 0
	partitionBits             = 4
	partitionCount            = 1 << partitionBits
)

func (p partition) containsFingerprint(fingerprint uint64) bool {
	return p == allFingerprints || fingerprint>>(FingerprintBits-partitionBits) == uint64(p-1)
}

func isPartitioned(r *run) bool { return r.Partition != allFingerprints }

// scaleWithinPartition maps a fingerprint of the run's partition to [0, count), preserving order.
func (r *runInfo) scaleWithinPartition(fingerprint, count uint64) uint64 {
	if r.Partition != allFingerprints {
		fingerprint <<= partitionBits
	}
	return scaleFingerprint(fingerprint, count)
}

func (r *runInfo) getHomePage(fingerprint uint64) uint64 {
	return r.scaleWithinPartition(fingerprint, r.HomePageCount)
}

func (r *runInfo) getPath(directory string) string {
	return filepath.Join(directory, fmt.Sprintf("%010d%s", r.Number, runExtension))
}

func (r *runInfo) getFormat() durable.Format {
	if r.Salt == 0 {
		return runFormatVersion2
	}
	return runFormat
}

func (r *runInfo) getHeaderSeed() int64 { return int64(r.Number + r.Salt) }

// getChecksumSeed binds a page to its run and its position.
func (r *runInfo) getChecksumSeed(pageNumber uint64) int64 {
	return int64(r.Number*0x9e3779b97f4a7c15 + r.Salt + pageNumber)
}

// run is an immutable sorted file of pairs.
type run struct {
	runInfo
	file *os.File
	// opened describes file at the time of openRun.
	opened os.FileInfo
	// isMerging is guarded by Index.mutex.
	isMerging           bool
	isCorrupt, isClosed atomic.Bool
	// isFilterDiscarded is set until a corrupt or missing filter file has been written and read back.
	isFilterDiscarded atomic.Bool

	// filterMutex keeps the memory of filter mapped while a search uses it.
	filterMutex sync.RWMutex
	// filter is nil unless it is in memory.
	filter *filter
}

// checkRead marks the run as corrupt if err reports corruption, and returns err.
func (r *run) checkRead(err error) error {
	if errors.Is(err, durable.ErrCorrupt) {
		r.isCorrupt.Store(true)
	}
	return err
}

func openRun(directory string, info runInfo) (*run, error) {
	file, err := durable.OpenFile(info.getPath(directory), os.O_RDONLY, info.getFormat(), info.getHeaderSeed())
	if err != nil {
		return nil, err
	}
	// Reading the trailer detects truncation.
	err = durable.ReadAt(file, make([]byte, durable.ChecksumSize), info.getTrailerOffset())
	opened, statErr := file.Stat()
	if err := errors.Join(err, statErr, durable.DisableReadahead(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &run{runInfo: info, file: file, opened: opened}, nil
}

// readPages fills pages from firstPage onwards. The checksums of a run of version 2 also hold
// for a mismatched one, so any write to its file since the start counts as corruption.
func (r *run) readPages(pages []byte, firstPage uint64) error {
	if err := durable.ReadAt(r.file, pages, r.getPageOffset(firstPage)); err != nil || r.Salt != 0 {
		return err
	}
	current, err := r.file.Stat()
	if err == nil && !durable.IsUnchanged(r.opened, current) {
		return durable.NewCorruptError("%s was overwritten while it was open", r.file.Name())
	}
	return err
}

// verifyPath fails unless a start would open the file that the run has open.
func (r *run) verifyPath(directory string) error {
	reopened, err := openRun(directory, r.runInfo)
	if err != nil {
		return r.checkRead(err)
	}
	defer reopened.Close()
	return r.checkRead(durable.CheckLinked(r.file))
}

// Close releases the file and the filter. A search that still has the run gets os.ErrClosed.
func (r *run) Close() error {
	r.isClosed.Store(true)
	r.setFilter(nil)
	return r.file.Close()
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
