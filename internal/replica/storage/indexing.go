package storage

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/replica/storage/idindex"
	"github.com/purlane/custody/receipt"
)

const (
	// syncWorkerCount keeps all peers busy while some ranges are being verified.
	syncWorkerCount = 10
	// sampledPairCount requests miss one of the index's 16 partitions with a probability below 10^-7.
	sampledPairCount = 256
)

// requestIndex finds the entry of a request ID. It keeps ids in step with the log, and
// confirms each candidate of ids against its entry.
type requestIndex struct {
	*environment
	repairer     *repairer
	log          *logStore
	ids          *idindex.Index
	probePermits chan struct{}
	// canonicalKeysBegin is the index after the rules entry of block version 5, or 0 while there is none.
	// The writer sets it before that entry is readable, and each later snapshot holds it.
	canonicalKeysBegin atomic.Uint64
	// needsIndexScrub is set while only the previous process knew which run of the index is
	// damaged. After Open it belongs to repairRange.
	needsIndexScrub bool
}

func (x *requestIndex) checkIndexRead(err error) error {
	return x.repairer.checkRead(dataRange{kind: indexRange}, err)
}

// countRanges is 1, because ids tracks its damaged runs itself.
func (x *requestIndex) countRanges() uint64 { return 1 }

func (x *requestIndex) verifyRange(_ uint64, throttle throttleFunc) error {
	return x.ids.Scrub(x.ctx, throttle)
}

// repairRange relies on Index.Repair to read back what it writes.
func (x *requestIndex) repairRange(uint64) error {
	if x.needsIndexScrub {
		if err := x.ids.Scrub(x.ctx, skipThrottling); err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		x.needsIndexScrub = false
	}
	// Most cores are left to the live requests.
	return x.ids.Repair(x.ctx, func(begin, end uint64, visit func([]idindex.Pair, uint64) error) error {
		return x.scanPairs(1+runtime.GOMAXPROCS(0)/4, begin, end, visit)
	})
}

// scanPairs is an idindex.Scanner that reads workerCount ranges at a time.
func (x *requestIndex) scanPairs(workerCount int, begin, end uint64, visit func(pairs []idindex.Pair, end uint64) error) error {
	workers, ctx := errgroup.WithContext(x.ctx)
	workers.SetLimit(workerCount)
	// Each worker calls visit once the previous one has closed its channel.
	lastVisited := make(chan struct{})
	close(lastVisited)
	for ; begin < end && ctx.Err() == nil; begin = (begin/entriesPerRange + 1) * entriesPerRange {
		rangeBegin, rangeEnd := begin, min((begin/entriesPerRange+1)*entriesPerRange, end)
		previousVisited, visited := lastVisited, make(chan struct{})
		lastVisited = visited
		workers.Go(func() error {
			pairs, err := x.readPairs(ctx, rangeBegin, rangeEnd)
			if err != nil {
				return err
			}
			select {
			case <-previousVisited:
			case <-ctx.Done():
				return ctx.Err()
			}
			err = visit(pairs, rangeEnd)
			if err == nil {
				close(visited)
			}
			return err
		})
	}
	return errors.Join(workers.Wait(), x.ctx.Err())
}

// readPairs returns the pairs of all entries [begin, end), or fails.
func (x *requestIndex) readPairs(ctx context.Context, begin, end uint64) ([]idindex.Pair, error) {
	return x.readPairsWithPeers(ctx, x.peers, begin, end)
}

func (x *requestIndex) readPairsWithPeers(ctx context.Context, peers Peers, begin, end uint64) ([]idindex.Pair, error) {
	pairs, entryCount := make([]idindex.Pair, 0, end-begin), uint64(0)
	scan := logScan{ctx: ctx, log: x.log, peers: peers, visitEntry: func(index uint64, entry []byte) {
		if index < begin || index >= end {
			return
		}
		entryCount++
		if id := receipt.ParseRequestID(entry); id != nil {
			pairs = append(pairs, idindex.Pair{Fingerprint: x.computeEntryFingerprint(index, id), Index: index})
		}
	}}
	if err := scan.scanEntries(begin, end); err != nil {
		return nil, err
	}
	if entryCount != end-begin {
		return nil, fmt.Errorf("%w: the log has %d of the entries [%d, %d)", ErrOutOfRange, entryCount, begin, end)
	}
	return pairs, nil
}

func (x *requestIndex) getIndexTreeHead() idindex.TreeHead {
	size, root := x.log.GetTreeHead()
	return idindex.TreeHead{Size: size, Root: root}
}

// verifyIndexHistory clears the index unless the log from which it was built is a
// prefix of the store's. It is none if a snapshot has replaced a forged history.
func (x *requestIndex) verifyIndexHistory() error {
	indexed := x.ids.GetTreeHead()
	if indexed.Size == 0 || indexed == x.getIndexTreeHead() {
		return nil
	}
	// The root of a size needs only the records that contain its last entry.
	scan := logScan{ctx: x.ctx, log: x.log, peers: x.peers}
	if err := scan.scanEntries(indexed.Size-1, indexed.Size); err != nil {
		return err
	}
	root, err := x.log.ReadSubtreeHash(0, indexed.Size)
	if err != nil || root == indexed.Root {
		return err
	}
	x.logger.Error("discarding the request ID index, which was built from another log", "tree_size", indexed.Size)
	return x.checkWrite(x.ids.Clear())
}

// verifyUnsaltedRuns clears the index if a run of version 2 lacks one of its last pairs. It is
// then a file of another index, or of another log under a manifest that names none.
func (x *requestIndex) verifyUnsaltedRuns() error {
	for _, covered := range x.ids.ListUnsaltedRanges() {
		missingCount, err := x.countUnindexedSamples(covered)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if missingCount > 0 {
			x.logger.Error("discarding the request ID index, which lacks logged IDs", "from_index", covered.Begin, "to_index", covered.End)
			x.discardedFiles = errors.Join(x.discardedFiles, durable.NewCorruptError("the request ID index lacked IDs of the entries [%d, %d)", covered.Begin, covered.End))
			return x.checkWrite(x.ids.Clear())
		}
	}
	return nil
}

// countUnindexedSamples looks up the last requests of covered. It does not wait for peers,
// and passes over damaged entries.
func (x *requestIndex) countUnindexedSamples(covered idindex.Range) (missingCount int, err error) {
	var pairs []idindex.Pair
	for end := covered.End; end > covered.Begin && len(pairs) < sampledPairCount && covered.End-end < entriesPerRange; {
		begin := end - min(end-covered.Begin, sampledPairCount)
		sample, err := x.readPairsWithPeers(x.ctx, nil, begin, end)
		if err != nil && !errors.Is(x.log.checkLogRead(begin, err), ErrCorrupt) {
			return 0, err
		}
		pairs, end = append(pairs, sample...), begin
	}
	fingerprints := make([]uint64, len(pairs))
	for i, pair := range pairs {
		fingerprints[i] = pair.Fingerprint
	}
	candidates, _, err := x.ids.SearchRuns(fingerprints)
	if err != nil {
		return 0, x.checkIndexRead(err)
	}
	for i, pair := range pairs {
		if !slices.Contains(candidates, idindex.Candidate{Position: i, Index: pair.Index}) {
			missingCount++
		}
	}
	return missingCount, nil
}

// completeIndex indexes the entries that the index lacks, and so fetches them.
// The end of the index is the point from which an interrupted sync resumes.
func (x *requestIndex) completeIndex() error {
	if err := x.retryUntilDone("compare the request ID index with the log", x.verifyIndexHistory); err != nil {
		return err
	}
	if err := x.verifyUnsaltedRuns(); err != nil {
		return err
	}
	x.ids.RecordTreeHead(x.getIndexTreeHead())
	size := x.log.GetSize()
	if x.ids.GetEnd() >= size {
		return nil
	}
	x.logger.Info("verifying and indexing the entries of the snapshot", "from_index", x.ids.GetEnd(), "tree_size", size)
	if err := x.log.syncEntries(x.ids.GetEnd(), size); err != nil {
		return err
	}
	err := x.retryUntilDone("complete the log", func() error {
		// Fetching the small upper levels first saves each range two round trips.
		scan := logScan{ctx: x.ctx, log: x.log, peers: x.peers}
		if err := scan.scanLevels(2, x.ids.GetEnd(), size); err != nil {
			return err
		}
		return x.scanPairs(syncWorkerCount, x.ids.GetEnd(), size, x.ids.Insert)
	})
	if err != nil {
		return err
	}
	return x.ids.Freeze()
}
