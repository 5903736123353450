package largelog

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
)

const evictionInterval = time.Second

// EvictStore keeps the runs of the index and the full segments of the log out of
// the page cache until ctx ends, as if the store were far larger than the memory.
func EvictStore(ctx context.Context, storeDirectory string) error {
	if _, err := os.Stat(filepath.Join(storeDirectory, "ids")); err != nil {
		return err
	}
	for ctx.Err() == nil {
		// Glob fails only for a malformed pattern.
		paths, _ := filepath.Glob(filepath.Join(storeDirectory, "ids*", "*.run"))
		levels, _ := filepath.Glob(filepath.Join(storeDirectory, "log", "level-*"))
		for _, level := range levels {
			segments, _ := filepath.Glob(filepath.Join(level, "*.segment"))
			paths = append(paths, segments[:max(len(segments), 1)-1]...)
		}
		for _, path := range paths {
			// A merge may have removed the file.
			if err := evictFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		_ = wait.SleepFor(ctx, evictionInterval)
	}
	return nil
}

func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(durable.DropCache(file, 0), file.Close())
}
