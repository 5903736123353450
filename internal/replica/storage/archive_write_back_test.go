package storage

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/replica/storage/bucket"
	"github.com/purlane/custody/test/assert"
)

// unsyncedBucket loses the first upload of each segment half of S3WriteBackDelay after it has confirmed that.
type unsyncedBucket struct {
	bucket.Bucket
	directory  string
	isUploaded map[string]bool
}

func (b unsyncedBucket) PutObject(ctx context.Context, name string, content io.Reader, size int64) error {
	if strings.HasSuffix(name, ".segment") && !b.isUploaded[name] {
		b.isUploaded[name] = true
		time.AfterFunc(S3WriteBackDelay/2, func() { _ = os.Remove(filepath.Join(b.directory, name)) })
	}
	return b.Bucket.PutObject(ctx, name, content, size)
}

func newStoreWithUnsyncedBucket(t *testing.T, chain *testChain) *archivedStore {
	s := newSealedStore(t, chain)
	s.options.Archive.Bucket, s.options.Archive.WriteBackDelay = unsyncedBucket{s.bucket, s.bucket.directory, map[string]bool{}}, S3WriteBackDelay
	s.reopen(nil)
	return s
}

func TestDeletionFollowsVerificationAfterWriteBack(t *testing.T) {
	t.Parallel()
	chain := getAgedChain()
	synctest.Test(t, func(t *testing.T) {
		s := newStoreWithUnsyncedBucket(t, chain)
		time.Sleep(2 * S3WriteBackDelay)
		assert.RequireNoError(t, s.runToDeletion())
		s.requireNothingDeleted()

		// A restart forgets the times of the uploads.
		s.reopen(nil)
		s.runArchiver()
		readCount := s.bucket.chunkReadCount.Load()
		s.runArchiver()
		s.requireNothingDeleted()
		if actual := s.bucket.chunkReadCount.Load(); actual != readCount {
			t.Errorf("the waiting archiver has made %d reads of chunks, expected 0", actual-readCount)
		}

		// The upload that replaces a lost object has a delay of its own.
		time.Sleep(S3WriteBackDelay)
		s.runArchiver()
		s.requireNothingDeleted()
		for range 2 {
			time.Sleep(S3WriteBackDelay)
			s.runArchiver()
		}
		s.requireDeleted()
		s.reopen(nil)
		s.requireAllReadable()
	})
}

func TestFreeSpaceVerifiesAfterWriteBack(t *testing.T) {
	t.Parallel()
	chain := getAgedChain()
	synctest.Test(t, func(t *testing.T) {
		s := newStoreWithUnsyncedBucket(t, chain)
		assert.RequireNoError(t, s.Close())
		startTime := time.Now()
		if count, err := s.freeSpace(); err != nil || count != 2 {
			t.Fatalf("the count is %d with error %v, expected 2 segments", count, err)
		}
		// The first uploads of both segments share one delay, and each second upload has another.
		if elapsed := time.Since(startTime); elapsed > 3*S3WriteBackDelay {
			t.Errorf("freeSpace has taken %s of virtual time, expected at most %s", elapsed, 3*S3WriteBackDelay)
		}
		time.Sleep(S3WriteBackDelay)
		for _, name := range s.listDeletedObjects() {
			if _, err := os.Stat(filepath.Join(s.bucket.directory, name)); err != nil {
				t.Errorf("the deleted segment %s has no copy: %v", name, err)
			}
		}
	})
}
