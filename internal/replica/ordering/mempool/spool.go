package mempool

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

const segmentSize = 16 << 20

// segment is one record log of the spool; each record is an envelope.
type segment struct {
	path string
	// referenceCount is the number of its envelopes that are still needed.
	referenceCount atomic.Int64
}

// releaseReference drops one reference. A nil segment has none.
func (s *segment) releaseReference() {
	if s != nil {
		s.referenceCount.Add(-1)
	}
}

// spool keeps accepted envelopes on disk until they are in the block store or
// expired, so that a block stays available if all its voters lose power. Only
// the goroutine in writeSpool uses it after openSpool.
type spool struct {
	directory  string
	nextNumber uint64
	sealed     []*segment
	current    *segment
	log        *storage.RecordLog
}

// openSpool calls reload for each stored envelope and starts a new segment.
func openSpool(directory string, logger *slog.Logger, reload func(data []byte, source *segment)) (*spool, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	s := &spool{directory: directory}
	for _, file := range files {
		number, err := strconv.ParseUint(file.Name(), 10, 64)
		if err != nil {
			continue
		}
		s.nextNumber = max(s.nextNumber, number+1)
		source := &segment{path: filepath.Join(directory, file.Name())}
		s.sealed = append(s.sealed, source)
		log, records, err := storage.OpenRecordLog(source.path)
		if errors.Is(err, storage.ErrCorrupt) {
			logger.Warn("discarding a corrupt spool segment; peers hold its envelopes", "error", err)
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, data := range records {
			reload(data, source)
		}
		if err := log.Close(); err != nil {
			return nil, err
		}
	}
	return s, s.startSegment()
}

// startSegment deletes the sealed segments without references and opens a new one.
func (s *spool) startSegment() error {
	var removeErr error
	s.sealed = slices.DeleteFunc(s.sealed, func(old *segment) bool {
		if old.referenceCount.Load() > 0 {
			return false
		}
		removeErr = errors.Join(removeErr, os.Remove(old.path))
		return true
	})
	if removeErr != nil {
		return removeErr
	}
	s.current = &segment{path: filepath.Join(s.directory, fmt.Sprintf("%012d", s.nextNumber))}
	s.nextNumber++
	var err error
	s.log, _, err = storage.OpenRecordLog(s.current.path)
	return err
}

// writeEnvelopes makes envelopes durable and returns their segment.
func (s *spool) writeEnvelopes(envelopes [][]byte) (*segment, error) {
	if s.log.Size() >= segmentSize {
		s.sealed = append(s.sealed, s.current)
		if err := s.closeLog(); err != nil {
			return nil, err
		}
		if err := s.startSegment(); err != nil {
			return nil, err
		}
	}
	if err := s.log.Append(envelopes...); err != nil {
		return nil, err
	}
	return s.current, s.log.Sync()
}

func (s *spool) closeLog() error {
	log := s.log
	if s.log = nil; log == nil {
		return nil
	}
	return log.Close()
}

// reloadEnvelope puts a spooled envelope back if a later block could include it.
func (p *Pool) reloadEnvelope(data []byte, source *segment) {
	envelope, err := protocol.ParseEnvelope(data)
	if err != nil || envelope.NotAfterMS < p.chain.appliedTimeMS || p.entries[envelope.Digest] != nil || p.config.Machine.WasApplied(envelope.Digest) {
		return
	}
	target := p.storeEnvelope(p.config.Machine.Prepare(envelope), fetchedOrigin)
	target.acknowledged, target.segment = protocol.NewPartySet(p.config.Self), source
	source.referenceCount.Add(1)
}

// writeSpool writes the accepted envelopes with one fsync for all that are waiting.
func (p *Pool) writeSpool(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.spoolSignal:
		}
		p.mutex.Lock()
		batch := slices.DeleteFunc(p.unspooled, func(target *entry) bool { return target.finalized || target.removed })
		p.unspooled = nil
		envelopes := make([][]byte, len(batch))
		for i, target := range batch {
			envelopes[i] = target.prepared.Envelope.Bytes
		}
		p.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		written, err := p.spool.writeEnvelopes(envelopes)
		if err != nil {
			return fmt.Errorf("write the envelope spool: %w", err)
		}
		if p.markSpooled(batch, written) {
			p.config.Wake()
		}
	}
}

// markSpooled reports whether consensus may be waiting for an envelope of batch.
func (p *Pool) markSpooled(batch []*entry, written *segment) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isAwaited := false
	for _, target := range batch {
		if !target.removed {
			target.segment = written
			written.referenceCount.Add(1)
			isAwaited = p.updateReadiness(target) || target.proposed || isAwaited
		}
	}
	return isAwaited
}
