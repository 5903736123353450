package storage

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/purlane/custody/internal/replica/storage/bucket"
)

const (
	// openingFetchLifetime covers the 9 s in which the jobs of one call repeat a read.
	openingFetchLifetime = 10 * time.Second
	// maxSharedOpeningFetches bounds the uncollected messages to 16 MiB.
	maxSharedOpeningFetches = 1024
)

// openingFetch is the remote read of the salt and message of the entry at index.
type openingFetch struct {
	index     uint64
	expiresAt time.Time
	// done is closed once opening and isPending are set.
	done      chan struct{}
	opening   []byte
	isPending bool
}

// openingFetches has the reads that outlive their callers: those that are running, and the messages that no caller has collected.
type openingFetches struct {
	mutex   sync.Mutex
	byIndex map[uint64]*openingFetch
}

// joinFetches returns a fetch for each of indexes. The caller must run those in created.
// Later callers join them too if isShared is true, which maxSharedOpeningFetches can prevent.
func (f *openingFetches) joinFetches(indexes []uint64) (fetches, created []*openingFetch, isShared bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(f.byIndex, func(_ uint64, fetch *openingFetch) bool { return !now.Before(fetch.expiresAt) })
	for _, index := range indexes {
		fetch := f.byIndex[index]
		if fetch == nil {
			fetch = &openingFetch{index: index, expiresAt: now.Add(openingFetchLifetime), done: make(chan struct{})}
			created = append(created, fetch)
		}
		fetches = append(fetches, fetch)
	}
	if len(f.byIndex)+len(created) > maxSharedOpeningFetches {
		return fetches, created, false
	}
	if f.byIndex == nil {
		f.byIndex = make(map[uint64]*openingFetch)
	}
	for _, fetch := range created {
		f.byIndex[fetch.index] = fetch
	}
	return fetches, created, true
}

func (f *openingFetches) removeFetch(fetch *openingFetch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byIndex[fetch.index] == fetch {
		delete(f.byIndex, fetch.index)
	}
}

// FetchOpenings returns the salt and message of each request at indexes, or nil for one that no source supplies before ctx ends.
// isPending is true if a source was slow or failing, so that a later call may get more. The reads
// continue after ctx has ended, because a later call that began them anew could time out in the same way.
func (s *Store) FetchOpenings(ctx context.Context, indexes []uint64) (openings [][]byte, isPending bool) {
	openings = make([][]byte, len(indexes))
	if ctx.Err() != nil {
		return openings, true
	}
	fetches, created, isShared := s.openingFetches.joinFetches(indexes)
	fetchCtx := ctx
	if isShared {
		fetchCtx = s.ctx
	}
	go s.runOpeningFetches(fetchCtx, created)
	for i, fetch := range fetches {
		select {
		case <-fetch.done:
		case <-ctx.Done():
		}
		select {
		case <-fetch.done:
			openings[i], isPending = fetch.opening, isPending || fetch.isPending
			s.openingFetches.removeFetch(fetch)
		default:
			isPending = true
		}
	}
	return openings, isPending
}

func (s *Store) runOpeningFetches(ctx context.Context, fetches []*openingFetch) {
	ctx, cancel := context.WithTimeout(ctx, openingFetchLifetime)
	defer cancel()
	workerCount := min(len(fetches), reachRules[ReachIntake].permitCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			// Neighbours often share their block, so one reader takes them all.
			reader := s.NewReader(ctx, ReachIntake)
			for _, fetch := range fetches[worker*len(fetches)/workerCount : (worker+1)*len(fetches)/workerCount] {
				if err := fetch.readOpening(reader); err != nil {
					fetch.isPending = errors.Is(err, bucket.ErrInconclusive) || ctx.Err() != nil
					// Only the present callers get a failure.
					s.openingFetches.removeFetch(fetch)
				}
				close(fetch.done)
			}
		})
	}
	workers.Wait()
}

func (f *openingFetch) readOpening(reader *Reader) error {
	if err := reader.fetchCtx.Err(); err != nil {
		return err
	}
	records, err := reader.ReadRecords([]uint64{f.index})
	if err == nil {
		f.opening = bytes.Clone(records[0].Attachment) // The copy lets the block be freed.
	}
	return err
}
