package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// scanPairs is an idindex.Scanner that reads workerCount ranges at a time.
func (s *Store) scanPairs(workerCount int, begin, end uint64, visit func(pairs []idindex.Pair, end uint64) error) error {
	workers, ctx := errgroup.WithContext(s.ctx)
	workers.SetLimit(workerCount)
	// Each worker calls visit once the previous one has closed its channel.
	lastVisited := make(chan struct{})
	close(lastVisited)
	for ; begin < end && ctx.Err() == nil; begin = (begin/entriesPerRange + 1) * entriesPerRange {
		rangeBegin, rangeEnd := begin, min((begin/entriesPerRange+1)*entriesPerRange, end)
		previousVisited, visited := lastVisited, make(chan struct{})
		lastVisited = visited
		workers.Go(func() error {
			pairs, err := s.readPairs(ctx, rangeBegin, rangeEnd)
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
	return errors.Join(workers.Wait(), s.ctx.Err())
}

// readPairs returns the pairs of all entries [begin, end), or fails.
func (s *Store) readPairs(ctx context.Context, begin, end uint64) ([]idindex.Pair, error) {
	return s.readPairsWithPeers(ctx, s.peers, begin, end)
}

func (s *Store) readPairsWithPeers(ctx context.Context, peers Peers, begin, end uint64) ([]idindex.Pair, error) {
	pairs, entryCount := make([]idindex.Pair, 0, end-begin), uint64(0)
	scan := logScan{ctx: ctx, store: s, peers: peers, visitEntry: func(index uint64, entry []byte) {
		if index < begin || index >= end {
			return
		}
		entryCount++
		if id := receipt.ParseRequestID(entry); id != nil {
			pairs = append(pairs, idindex.Pair{Fingerprint: s.computeEntryFingerprint(index, id), Index: index})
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

func (s *Store) getIndexTreeHead() idindex.TreeHead {
	size, root := s.GetTreeHead()
	return idindex.TreeHead{Size: size, Root: root}
}

// verifyIndexHistory clears the index unless the log from which it was built is a
// prefix of the store's. It is none if a snapshot has replaced a forged history.
func (s *Store) verifyIndexHistory() error {
	indexed := s.ids.GetTreeHead()
	if indexed.Size == 0 || indexed == s.getIndexTreeHead() {
		return nil
	}
	// The root of a size needs only the records that contain its last entry.
	scan := logScan{ctx: s.ctx, store: s, peers: s.peers}
	if err := scan.scanEntries(indexed.Size-1, indexed.Size); err != nil {
		return err
	}
	root, err := s.ReadSubtreeHash(0, indexed.Size)
	if err != nil || root == indexed.Root {
		return err
	}
	s.logger.Error("discarding the request ID index, which was built from another log", "tree_size", indexed.Size)
	return s.checkWrite(s.ids.Clear())
}

// verifyUnsaltedRuns clears the index if a run of version 2 lacks one of its last pairs. It is
// then a file of another index, or of another log under a manifest that names none.
func (s *Store) verifyUnsaltedRuns() error {
	for _, covered := range s.ids.ListUnsaltedRanges() {
		missingCount, err := s.countUnindexedSamples(covered)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if missingCount > 0 {
			s.logger.Error("discarding the request ID index, which lacks logged IDs", "from_index", covered.Begin, "to_index", covered.End)
			s.discardedFiles = errors.Join(s.discardedFiles, durable.NewCorruptError("the request ID index lacked IDs of the entries [%d, %d)", covered.Begin, covered.End))
			return s.checkWrite(s.ids.Clear())
		}
	}
	return nil
}

// countUnindexedSamples looks up the last requests of covered. It does not wait for peers,
// and passes over damaged entries.
func (s *Store) countUnindexedSamples(covered idindex.Range) (missingCount int, err error) {
	var pairs []idindex.Pair
	for end := covered.End; end > covered.Begin && len(pairs) < sampledPairCount && covered.End-end < entriesPerRange; {
		begin := end - min(end-covered.Begin, sampledPairCount)
		sample, err := s.readPairsWithPeers(s.ctx, nil, begin, end)
		if err != nil && !errors.Is(s.checkLogRead(begin, err), ErrCorrupt) {
			return 0, err
		}
		pairs, end = append(pairs, sample...), begin
	}
	fingerprints := make([]uint64, len(pairs))
	for i, pair := range pairs {
		fingerprints[i] = pair.Fingerprint
	}
	candidates, _, err := s.ids.SearchRuns(fingerprints)
	if err != nil {
		return 0, s.checkIndexRead(err)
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
func (s *Store) completeIndex() error {
	if err := s.retryUntilDone("compare the request ID index with the log", s.verifyIndexHistory); err != nil {
		return err
	}
	if err := s.verifyUnsaltedRuns(); err != nil {
		return err
	}
	s.ids.RecordTreeHead(s.getIndexTreeHead())
	size := s.GetSize()
	if s.ids.GetEnd() >= size {
		return nil
	}
	s.logger.Info("verifying and indexing the entries of the snapshot", "from_index", s.ids.GetEnd(), "tree_size", size)
	if err := s.syncEntries(s.ids.GetEnd(), size); err != nil {
		return err
	}
	err := s.retryUntilDone("complete the log", func() error {
		// Fetching the small upper levels first saves each range two round trips.
		scan := logScan{ctx: s.ctx, store: s, peers: s.peers}
		if err := scan.scanLevels(2, s.ids.GetEnd(), size); err != nil {
			return err
		}
		return s.scanPairs(syncWorkerCount, s.ids.GetEnd(), size, s.ids.Insert)
	})
	if err != nil {
		return err
	}
	return s.ids.Freeze()
}
