package idindex

import (
	"cmp"
	"errors"
	"os"
	"slices"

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
	// buffer holds complete pages that are not written yet.
	buffer    []byte
	page      [pageSize]byte
	slotCount int
	// parity is that of the current batch.
	parity   [paritySize]byte
	throttle func(byteCount int) error
}

// pairSource returns pairs in order of fingerprint.
type pairSource interface {
	// takePair returns the next pair, unless there is none or it is outside within.
	takePair(within partition) (pair Pair, found bool, err error)
}

// sortedPairs is a pairSource in memory.
type sortedPairs []Pair

func sortPairs(pairs []Pair) *sortedPairs {
	slices.SortFunc(pairs, func(a, b Pair) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	return (*sortedPairs)(&pairs)
}

func (s *sortedPairs) takePair(within partition) (pair Pair, found bool, err error) {
	found = len(*s) > 0 && within.containsFingerprint((*s)[0].Fingerprint)
	if found {
		pair, *s = (*s)[0], (*s)[1:]
	}
	return pair, found, nil
}

// writeRun creates a durable run from the next pairs of source that are in
// info.Partition. info.PairCount is an estimate of their number. It calls throttle after each sync.
func (x *Index) writeRun(info runInfo, source pairSource, throttle func(byteCount int) error) (*run, error) {
	w := &runWriter{throttle: throttle}
	w.runInfo = runInfo{Number: x.nextRunNumber.Add(1) - 1, HomePageCount: info.PairCount/pairsPerHome + 1, Begin: info.Begin, End: info.End, Partition: info.Partition}
	w.Salt = x.hashIdentity(w.Number, w.HomePageCount, w.Begin, w.End, uint64(w.Partition)) | 1
	err := durable.CreateDirectory(x.directory) // An operator may have deleted it.
	if err != nil {
		return nil, err
	}
	if w.file, err = os.OpenFile(w.getPath(x.directory), os.O_RDWR|os.O_CREATE|os.O_EXCL, durable.FileMode); err != nil {
		return nil, err
	}
	w.buffer = make([]byte, pageSize, (min(w.HomePageCount, pagesPerBatch)+2)*pageSize+paritySize)
	copy(w.buffer, runFormat.EncodeHeader(w.getHeaderSeed()))
	if err = w.addPairs(source); err == nil {
		err = errors.Join(w.finishFile(), durable.DisableReadahead(w.file), durable.SyncDirectory(x.directory))
	}
	if err != nil {
		return nil, errors.Join(err, removeRuns(&w.run))
	}
	return &run{runInfo: w.runInfo, file: w.file}, nil
}

func removeRuns(runs ...*run) (err error) {
	for _, removed := range runs {
		err = errors.Join(err, removed.Close(), os.RemoveAll(removed.file.Name()), os.RemoveAll(removed.getFilterPath()))
	}
	return err
}

func (w *runWriter) addPairs(source pairSource) error {
	for {
		pair, found, err := source.takePair(w.Partition)
		if err != nil || !found {
			return err
		}
		if err := w.addPair(pair); err != nil {
			return err
		}
	}
}

func (w *runWriter) addPair(pair Pair) error {
	for home := w.getHomePage(pair.Fingerprint); w.PageCount < home || w.slotCount == pageCapacity; {
		if err := w.finishPage(); err != nil {
			return err
		}
	}
	w.PairCount++
	encodePair(w.page[w.slotCount*pairSize:], pair)
	w.slotCount++
	return nil
}

func (w *runWriter) finishPage() error {
	clear(w.page[w.slotCount*pairSize:])
	w.page[pageCountOffset] = byte(w.slotCount)
	start := len(w.buffer)
	w.buffer = durable.AppendChecksum(append(w.buffer, w.page[:pageSize-durable.ChecksumSize]...), start, w.getChecksumSeed(w.PageCount))
	addToParity(w.parity[:], w.buffer[start:], w.PageCount)
	w.PageCount++
	w.slotCount = 0
	if w.PageCount%pagesPerBatch != 0 {
		return nil
	}
	_, err := w.file.Write(append(w.buffer, w.parity[:]...))
	clear(w.parity[:])
	w.buffer = w.buffer[:0]
	if err == nil && w.PageCount%pagesPerSync == 0 {
		err = errors.Join(durable.SyncData(w.file), w.throttle(pagesPerSync*pageSize))
	}
	return err
}

func (w *runWriter) finishFile() error {
	if err := w.finishPage(); err != nil {
		return err
	}
	if w.PageCount%pagesPerBatch != 0 {
		w.buffer = append(w.buffer, w.parity[:]...)
	}
	if _, err := w.file.Write(durable.AppendChecksum(w.buffer, len(w.buffer), w.getChecksumSeed(w.PageCount))); err != nil {
		return err
	}
	return durable.SyncData(w.file)
}
