package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// environment is what all components of one store share: its lifetime, its peers and its first failure.
type environment struct {
	directory string
	clusterID protocol.Digest
	limits    limits
	logger    *slog.Logger
	metrics   storeMetrics
	// peers is nil for a store that is opened offline.
	peers Peers
	// held and archive are the other sources of records. Each may be nil.
	held    Source
	archive *archiveSource
	catalog catalogFile
	// catalogChecked is closed after the archiver's first attempt to read the archive's catalog.
	catalogChecked chan struct{}
	archiveMetrics archiveMetrics
	// permits has the pool of each Reach.
	permits [reachCount]chan struct{}
	// version5Height is that of the first block of version 5, or 0 until its rules entry is appended.
	version5Height atomic.Uint64
	// discardedFiles describes the corrupt files that Open and Start found.
	discardedFiles error

	// ctx ends the background work, and the waits for a repair.
	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	// closeMutex is held for reading during each runWrite, and for writing by Close.
	closeMutex sync.RWMutex
	// isStarted is false while the replica waits for Start, and so has no live traffic.
	isStarted, isClosed atomic.Bool

	stopOnce sync.Once
	failed   chan struct{}
	failure  error // set before failed is closed
}

// GetFailed returns a channel that is closed once the store has stopped: after a
// failed write or fsync. Every write fails from then on.
func (e *environment) GetFailed() <-chan struct{} { return e.failed }

// Err returns the cause of the stop, or nil while the store is running.
func (e *environment) Err() error {
	select {
	case <-e.failed:
		return e.failure
	default:
		return nil
	}
}

// stopWrites refuses all further writes and returns the first cause.
func (e *environment) stopWrites(cause error) error {
	e.stopOnce.Do(func() {
		e.logger.Error("storage stopped", "cause", cause)
		e.failure = fmt.Errorf("storage stopped: %w", cause)
		close(e.failed)
		e.cancel()
	})
	return e.failure
}

// checkWrite stops the store unless err is nil.
func (e *environment) checkWrite(err error) error {
	if err != nil {
		return e.stopWrites(err)
	}
	return nil
}

func (e *environment) checkWritable() error {
	if e.isClosed.Load() {
		return fmt.Errorf("write to store %s: %w", e.directory, os.ErrClosed)
	}
	return e.Err()
}

// runWrite calls write unless the store has stopped, and stops it on any error.
// Close waits for it, so write must not call runWrite.
func (e *environment) runWrite(write func() error) error {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if err := e.checkWritable(); err != nil {
		return err
	}
	return e.checkWrite(write())
}

func newRetryBackoff() wait.Backoff {
	return wait.Backoff{Min: 100 * time.Millisecond, Max: 30 * time.Second}
}

// retryUntilDone repeats a task that depends on peers until it succeeds or the store stops.
func (e *environment) retryUntilDone(description string, task func() error) error {
	for backoff := newRetryBackoff(); ; {
		err := task()
		if err == nil || e.peers == nil || e.ctx.Err() != nil {
			return err
		}
		e.logger.Warn("cannot "+description+" yet", "error", err)
		if sleepErr := backoff.Sleep(e.ctx); sleepErr != nil {
			return errors.Join(err, sleepErr)
		}
	}
}
