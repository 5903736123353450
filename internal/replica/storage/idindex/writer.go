package idindex

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"

	"github.com/purlane/custody/internal/platform/durable"
)

const (
	pagesPerBatch = 256
	// pagesPerSync bounds the dirty data of a merge, and with it the delay that
	// the merge can add to an fsync of the block store on the same device.
	pagesPerSync = 16 * pagesPerBatch
)

// runWriter writes pairs, given in order of fingerprint, to a new run.
type runWriter struct {
	run
	homeCount uint64
	// buffer holds complete pages that are not written yet.
	buffer    []byte
	page      [pageSize]byte
	slotCount int
}

// writeRun creates a durable run from the info.PairCount pairs that produce adds.
func writeRun(directory string, info runInfo, hasFilter bool, produce func(*runWriter) error) (*run, error) {
	file, err := os.OpenFile(info.getPath(directory), os.O_RDWR|os.O_CREATE|os.O_EXCL, durable.FileMode)
	if err != nil {
		return nil, err
	}
	if hasFilter {
		info.FilterWords = info.PairCount*filterBitsPerPair/64 + 1
	}
	w := &runWriter{run: run{runInfo: info, file: file, filter: make(filter, info.FilterWords)}, homeCount: info.countHomePages()}
	w.buffer = make([]byte, pageSize, (min(w.homeCount, pagesPerBatch)+2)*pageSize)
	copy(w.buffer, runFormat.EncodeHeader(int64(info.Number)))
	if err = produce(w); err == nil {
		err = w.finishFile()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return &run{runInfo: w.runInfo, file: file, filter: w.filter}, durable.SyncDirectory(directory)
}

func (w *runWriter) addPair(pair Pair) error {
	for home := scaleFingerprint(pair.Fingerprint, w.homeCount); w.PageCount < home || w.slotCount == pageCapacity; {
		if err := w.finishPage(); err != nil {
			return err
		}
	}
	encodePair(w.page[w.slotCount*pairSize:], pair)
	w.slotCount++
	if len(w.filter) > 0 {
		word, mask := w.filter.locateBits(pair.Fingerprint)
		*word |= mask
	}
	return nil
}

func (w *runWriter) finishPage() error {
	clear(w.page[w.slotCount*pairSize:])
	w.page[pageCountOffset] = byte(w.slotCount)
	start := len(w.buffer)
	w.buffer = durable.AppendChecksum(append(w.buffer, w.page[:pageSize-durable.ChecksumSize]...), start, w.getChecksumSeed(w.PageCount))
	w.PageCount++
	w.slotCount = 0
	if w.PageCount%pagesPerBatch != 0 {
		return nil
	}
	_, err := w.file.Write(w.buffer)
	w.buffer = w.buffer[:0]
	if err == nil && w.PageCount%pagesPerSync == 0 {
		err = durable.SyncData(w.file)
	}
	return err
}

func (w *runWriter) finishFile() error {
	if err := w.finishPage(); err != nil {
		return err
	}
	start := len(w.buffer)
	buffer, err := binary.Append(w.buffer, binary.BigEndian, []uint64(w.filter))
	if err != nil {
		return err
	}
	if _, err := w.file.Write(durable.AppendChecksum(buffer, start, w.getChecksumSeed(w.PageCount))); err != nil {
		return err
	}
	return durable.SyncData(w.file)
}

// runReader reads a run's pairs in order.
type runReader struct {
	source *run
	// head is the current pair. Its fingerprint is exhausted after the last one.
	head                 Pair
	buffer, pages, pairs []byte
	nextPage             uint64
}

const exhausted = math.MaxUint64

func (r *runReader) advanceHead(ctx context.Context) (err error) {
	for len(r.pairs) == 0 {
		if r.nextPage == r.source.PageCount {
			r.head.Fingerprint = exhausted
			return nil
		}
		if len(r.pages) == 0 {
			r.pages = r.buffer[:min(uint64(len(r.buffer)), (r.source.PageCount-r.nextPage)*pageSize)]
			if err := errors.Join(ctx.Err(), durable.ReadAt(r.source.file, r.pages, getPageOffset(r.nextPage))); err != nil {
				return err
			}
		}
		if r.pairs, err = r.source.verifyPage(r.pages[:pageSize], r.nextPage); err != nil {
			return err
		}
		r.pages = r.pages[pageSize:]
		r.nextPage++
	}
	r.head, r.pairs = decodePair(r.pairs), r.pairs[pairSize:]
	return nil
}

// mergePairs adds all pairs of sources to w.
func mergePairs(ctx context.Context, w *runWriter, sources []*run) error {
	readers := make([]runReader, len(sources))
	for i, source := range sources {
		readers[i] = runReader{source: source, buffer: make([]byte, min(source.PageCount, pagesPerBatch)*pageSize)}
		if err := readers[i].advanceHead(ctx); err != nil {
			return err
		}
	}
	for {
		least, leastFingerprint := 0, readers[0].head.Fingerprint
		for i := 1; i < len(readers); i++ {
			if fingerprint := readers[i].head.Fingerprint; fingerprint < leastFingerprint {
				least, leastFingerprint = i, fingerprint
			}
		}
		if leastFingerprint == exhausted {
			return nil
		}
		if err := w.addPair(readers[least].head); err != nil {
			return err
		}
		if err := readers[least].advanceHead(ctx); err != nil {
			return err
		}
	}
}
