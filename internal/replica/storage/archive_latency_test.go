package storage

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/replica/storage/bucket"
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
