package checkpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/wait"
)

const (
	timestampBoundFileName = "cosignature-time.log"
	// A record has its version (1 byte) and the bound (8). The last record counts.
	timestampRecordVersion = 1
	timestampRecordSize    = 1 + 8
	// maxTimestampLogBytes is the size from which a write replaces all records.
	maxTimestampLogBytes = 64 << 10
)

// TimestampBound is a durable upper bound of the timestamps of this party's cosignatures.
// The collector of the next process or epoch starts from it. It is safe for concurrent use.
type TimestampBound struct {
	log *durable.RecordLog
	// saved is the Unix time in the file, in seconds.
	saved atomic.Uint64

	mutex    sync.Mutex // orders the writes, and guards writeErr
	writeErr error
}

// OpenTimestampBound returns the bound in dataDirectory, which is 0 if its file is missing or corrupt.
func OpenTimestampBound(dataDirectory string) (*TimestampBound, error) {
	path := filepath.Join(dataDirectory, timestampBoundFileName)
	log, records, err := durable.OpenRecordLog(path)
	if errors.Is(err, durable.ErrCorrupt) {
		if err = os.Remove(path); err == nil {
			log, records, err = durable.OpenRecordLog(path)
		}
	}
	if err != nil {
		return nil, err
	}
	bound := &TimestampBound{log: log}
	for _, record := range records {
		if len(record) != timestampRecordSize || record[0] != timestampRecordVersion {
			return nil, errors.Join(fmt.Errorf("%w: a record of %s", durable.ErrUnsupportedVersion, path), log.Close())
		}
		bound.saved.Store(binary.BigEndian.Uint64(record[1:]))
	}
	return bound, nil
}

// Close releases the file. It returns the error of any failed write.
func (b *TimestampBound) Close() error { return b.log.Close() }

// Run saves each timestamp one second before the clock reaches it, so that a cosignature
// does not wait for the write. It returns when ctx ends or a write has failed.
func (b *TimestampBound) Run(ctx context.Context) error {
	for {
		now := time.Now()
		next := now.Add(time.Second - time.Duration(now.Nanosecond()))
		if err := b.saveTimestamp(uint64(next.Unix())); err != nil {
			return fmt.Errorf("save the bound of the cosignatures' timestamps: %w", err)
		}
		if wait.SleepUntil(ctx, next) != nil {
			return nil //nolint:nilerr // The end of ctx is no failure.
		}
	}
}

// reserveTimestamp makes the bound at least timestamp. It returns false after a failed write, which Run reports.
func (b *TimestampBound) reserveTimestamp(timestamp uint64) bool {
	return timestamp <= b.saved.Load() || b.saveTimestamp(timestamp) == nil
}

// saveTimestamp lowers the bound only if peers would ignore a cosignature with its time.
func (b *TimestampBound) saveTimestamp(timestamp uint64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	saved := b.saved.Load()
	if b.writeErr != nil || timestamp <= saved && !isInFuture(saved) {
		return b.writeErr
	}
	record := binary.BigEndian.AppendUint64([]byte{timestampRecordVersion}, timestamp)
	if b.log.Size() < maxTimestampLogBytes {
		b.writeErr = errors.Join(b.log.Append(record), b.log.Sync())
	} else {
		b.writeErr = b.log.Replace([][]byte{record})
	}
	if b.writeErr == nil {
		b.saved.Store(timestamp)
	}
	return b.writeErr
}
