package idindex

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/purlane/custody/internal/platform/durable"
)

// sortBufferFactor times Limits.MemtablePairs is the number of pairs that a
// repair sorts in memory.
const sortBufferFactor = 32

func skipThrottling(int) error { return nil }

// Scrub verifies the manifest and every page and filter, and returns the first corruption of
// each. It calls throttle with the size of each page and shard.
func (x *Index) Scrub(ctx context.Context, throttle func(byteCount int) error) error {
	return x.scrubFiles(ctx, x.listRuns(), throttle)
}

func (x *Index) scrubFiles(ctx context.Context, runs []*run, throttle func(byteCount int) error) error {
	corruption := x.scrubManifest()
	for _, listed := range runs {
		err := x.scrubRun(ctx, listed, throttle)
		if err == nil || listed.isClosed.Load() {
			continue // A merge has read and replaced a closed run.
		}
		corruption = errors.Join(corruption, err)
		if !errors.Is(err, durable.ErrCorrupt) {
			break
		}
		if !listed.isCorrupt.Load() {
			x.discardFilter(listed)
		}
	}
	return corruption
}

func (x *Index) scrubRun(ctx context.Context, source *run, throttle func(byteCount int) error) error {
	if err := source.verifyPath(x.directory); err != nil {
		return err
	}
	reader, parity := newRunReader(source), make([]byte, paritySize)
	for pageNumber := range source.PageCount {
		if err := errors.Join(throttle(pageSize), reader.readPage(ctx)); err != nil {
			return err
		}
		if err := source.checkFilterContains(reader.pairs); err != nil {
			return err
		}
		addToParity(parity, reader.page, pageNumber)
		if len(reader.pages) == 0 {
			if err := source.verifyParity(parity, pageNumber); err != nil {
				return err
			}
			clear(parity)
		}
	}
	// A missing file is built when the filter is next loaded.
	if err := x.verifyFilterFile(ctx, source, throttle); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Scanner calls visit with the pairs of the log indexes [begin, end), in
// batches that are valid arguments of Insert.
type Scanner func(begin, end uint64, visit func(pairs []Pair, end uint64) error) error

// Repair builds again each run in which a read has found corruption, waits for the discarded
// filters, and reads back the manifest and the new runs. Searches and insertions continue
// meanwhile. Calls must not be concurrent.
func (x *Index) Repair(ctx context.Context, scan Scanner) error {
	defer context.AfterFunc(ctx, x.notifyChange)()
	firstNewNumber := x.nextRunNumber.Load()
	for {
		corrupt, err := x.findCorruptRun(ctx)
		if err != nil {
			return err
		}
		if corrupt == nil {
			newRuns := slices.DeleteFunc(slices.Clone(x.listRuns()), func(r *run) bool { return r.Number < firstNewNumber })
			return x.scrubFiles(ctx, newRuns, skipThrottling)
		}
		if err := x.rebuildRun(corrupt, scan); err != nil {
			return err
		}
	}
}

// CheckRuns returns an ErrCorrupt if a read has found a run corrupt that Repair has not replaced.
func (x *Index) CheckRuns() error {
	for _, listed := range x.listRuns() {
		if listed.isCorrupt.Load() {
			return durable.NewCorruptError("%s is damaged", listed.file.Name())
		}
	}
	return nil
}

// findCorruptRun waits for the end of a merge that reads the run. No new merge selects it.
// It returns no run only once no filter is discarded, or with an error.
func (x *Index) findCorruptRun(ctx context.Context) (*run, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for ; x.err == nil && ctx.Err() == nil; x.changed.Wait() {
		i := slices.IndexFunc(x.runs, func(r *run) bool { return r.isCorrupt.Load() })
		if i >= 0 && !x.runs[i].isMerging {
			return x.runs[i], nil
		}
		if i < 0 && !slices.ContainsFunc(x.runs, func(r *run) bool { return r.isFilterDiscarded.Load() }) {
			break
		}
	}
	return nil, errors.Join(x.err, ctx.Err())
}

// rebuildRun is an external merge sort of the pairs that corrupt covers.
func (x *Index) rebuildRun(corrupt *run, scan Scanner) (err error) {
	var sorted []*run
	defer func() { err = errors.Join(err, removeRuns(sorted...)) }()
	var buffer []Pair
	err = scan(corrupt.Begin, corrupt.End, func(pairs []Pair, end uint64) error {
		for _, pair := range pairs {
			if corrupt.Partition.containsFingerprint(pair.Fingerprint) {
				buffer = append(buffer, pair)
			}
		}
		if end < corrupt.End && len(buffer) < sortBufferFactor*x.limits.MemtablePairs {
			return nil
		}
		info := corrupt.runInfo
		info.PairCount = uint64(len(buffer))
		created, err := x.writeRun(info, sortPairs(buffer), skipThrottling)
		x.checkWrite(err)
		if err == nil {
			sorted, buffer = append(sorted, created), buffer[:0]
		}
		return err
	})
	if err == nil {
		err = x.mergeRuns(sorted, []*run{corrupt})
		x.checkWrite(err)
	}
	return err
}
