package storage

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/storage/bucket"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/suite"
)

// slowBucket adds readDelay to each read.
type slowBucket struct {
	bucket.Bucket
	readDelay time.Duration
}

func (b slowBucket) ReadObject(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := wait.SleepFor(ctx, b.readDelay); err != nil {
		return nil, err
	}
	return b.Bucket.ReadObject(ctx, name, offset, length)
}

// A party waits 1 s for the messages of one job. TestOldDataInS3 makes these lookups on real processes.
func TestScatteredMessagesAreFetchedConcurrently(t *testing.T) {
	t.Parallel()
	const readDelay, indexCount, stride = 50 * time.Millisecond, 100, 81
	// A worker has at most two indexes, and each needs two reads for its chunk and two for its block.
	const limit = 8 * readDelay
	chain := getAgedChain()
	synctest.Test(t, func(t *testing.T) {
		s := newAgedStore(t, chain)
		s.options.Archive.Bucket = slowBucket{s.bucket, readDelay}
		s.reopen(nil)
		indexes := make([]uint64, indexCount)
		for i := range indexes {
			indexes[i] = uint64(1 + i*stride)
		}
		start := time.Now()
		openings, _ := s.FetchOpenings(t.Context(), indexes)
		for i, opening := range openings {
			if expected := chain.records[indexes[i]].Attachment; !bytes.Equal(opening, expected) {
				t.Errorf("entry %d has the opening %q, expected %q", indexes[i], opening, expected)
			}
		}
		if duration := time.Since(start); duration < readDelay || duration > limit {
			t.Errorf("%d openings took %s, expected %s to %s", indexCount, duration, readDelay, limit)
		}
	})
}

// A message takes two reads in series, which exceed a job's second. The jobs of one call repeat the read for 9 s.
func TestRepeatedFetchContinuesTheReadsOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	const readDelay, jobTimeout, maxJobCount = 600 * time.Millisecond, time.Second, 4
	chain := getAgedChain()
	synctest.Test(t, func(t *testing.T) {
		s := newAgedStore(t, chain)
		s.options.Archive.Bucket = slowBucket{s.bucket, readDelay}
		s.reopen(nil)
		missing := []uint64{1, 2000, 4000, 8000}
		for jobCount := 0; len(missing) > 0; jobCount++ {
			if jobCount == maxJobCount {
				t.Fatalf("the entries %v have no opening after %d jobs", missing, jobCount)
			}
			ctx, cancel := context.WithTimeout(t.Context(), jobTimeout)
			openings, isPending := s.FetchOpenings(ctx, missing)
			cancel()
			var remaining []uint64
			for i, index := range missing {
				if expected := chain.records[index].Attachment; openings[i] == nil && isPending {
					remaining = append(remaining, index)
				} else if !bytes.Equal(openings[i], expected) {
					t.Fatalf("entry %d has the opening %q, expected %q", index, openings[i], expected)
				}
			}
			missing = remaining
			// The read of the last job ends during this pause.
			time.Sleep(jobTimeout / 2)
		}
		if count := len(s.openingFetches.byIndex); count > 0 {
			t.Errorf("the store retains %d collected messages", count)
		}
	})
}

func TestAbandonedFetchesAreBounded(t *testing.T) {
	t.Parallel()
	const batchSize = 128
	chain := getAgedChain()
	synctest.Test(t, func(t *testing.T) {
		s := newAgedStore(t, chain)
		s.reopen(nil)
		s.bucket.setFault(hangsFault)
		indexes := make([]uint64, batchSize)
		for first := uint64(1); first < 2*maxSharedOpeningFetches; first += batchSize {
			for i := range indexes {
				indexes[i] = first + uint64(i)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			if _, isPending := s.FetchOpenings(ctx, indexes); !isPending {
				t.Error("isPending is false while the bucket hangs")
			}
			cancel()
		}
		requireCounts := func(expectedFetchCount, expectedPermitCount int) {
			t.Helper()
			synctest.Wait()
			s.openingFetches.mutex.Lock()
			defer s.openingFetches.mutex.Unlock()
			if fetchCount, permitCount := len(s.openingFetches.byIndex), len(s.permits[ReachIntake]); fetchCount != expectedFetchCount || permitCount != expectedPermitCount {
				t.Errorf("%d fetches hold %d permits, expected %d and %d", fetchCount, permitCount, expectedFetchCount, expectedPermitCount)
			}
		}
		requireCounts(maxSharedOpeningFetches, reachRules[ReachIntake].permitCount)
		time.Sleep(openingFetchLifetime)
		requireCounts(0, 0)
	})
}

// The bucket's delay stands for the time in which all sources deny a message. The jobs of one call repeat the fetch for 9 s.
func TestRepeatedFetchRulesOutManyLostMessages(t *testing.T) {
	t.Parallel()
	const readDelay, jobTimeout, retryDelay, callTimeout = 100 * time.Millisecond, time.Second, 250 * time.Millisecond, 9 * time.Second
	chain := getAgedChain()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		s := newAgedStore(t, chain)
		assert.RequireNoError(t, os.Remove(getSegmentPath(s.bucket.directory, "", 0)))
		s.options.Archive.Bucket = slowBucket{s.bucket, readDelay}
		s.reopen(nil)
		checkRuledOut := func(indexCount int) error {
			indexes := make([]uint64, indexCount)
			for i := range indexes {
				indexes[i] = s.GetSize() - 1 - uint64(i)
			}
			for startedAt := time.Now(); time.Since(startedAt) < callTimeout; time.Sleep(retryDelay) {
				ctx, cancel := context.WithTimeout(t.Context(), jobTimeout)
				_, isPending := s.FetchOpenings(ctx, indexes)
				cancel()
				if !isPending {
					return nil
				}
			}
			return fmt.Errorf("%d lost messages are pending after %s, expected a conclusive result", indexCount, callTimeout)
		}
		assert.RequireNoError(t, checkRuledOut(50))
		failure = checkRuledOut(256)
		time.Sleep(openingFetchLifetime)
	})
	suite.ExpectFailure(t, suite.KnownBug{Name: "many-lost-messages-stay-unavailable"}, func() error { return failure })
}
