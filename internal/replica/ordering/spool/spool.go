// Package spool keeps accepted envelopes on disk until they are in the block
// store or expired, so that a block stays available if all its voters lose power.
package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

const segmentSize = 16 << 20

// segment is one record log of the spool.
type segment struct {
	path string
	// notAfterMS is the latest not_after among its envelopes.
	notAfterMS uint64
}

// openSegment is a segment that takes writes, or the error of its creation.
type openSegment struct {
	segment
	log *durable.RecordLog
	err error
}

// Spool is not safe for concurrent use.
type Spool struct {
	directory  string
	nextNumber uint64
	sealed     []segment
	current    openSegment
	// next delivers the segment after current. It is created ahead, because that
	// takes several fsyncs, and all replicas fill a segment at the same moment.
	next chan openSegment
	// recordBuffer is the scratch space of Write.
	recordBuffer []byte
}

// Filter reports whether the envelope with this digest and not_after is still needed.
type Filter func(digest protocol.Digest, notAfterMS uint64) bool

// Open calls restore for each stored envelope that isNeeded accepts, and starts a new segment.
func Open(directory string, logger *slog.Logger, isNeeded Filter, restore func(*protocol.Envelope)) (*Spool, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	s := &Spool{directory: directory, next: make(chan openSegment, 1)}
	for _, file := range files {
		number, err := strconv.ParseUint(file.Name(), 10, 64)
		if err != nil {
			continue
		}
		stored := segment{path: filepath.Join(directory, file.Name())}
		if err := stored.restoreEnvelopes(isNeeded, restore); errors.Is(err, durable.ErrCorrupt) {
			logger.Warn("discarding a corrupt spool segment; peers hold its envelopes", "error", err)
		} else if err != nil {
			return nil, err
		}
		s.sealed, s.nextNumber = append(s.sealed, stored), max(s.nextNumber, number+1)
	}
	s.prepareSegment(nil, 0)
	s.current = <-s.next
	if s.current.err != nil {
		return nil, s.current.err
	}
	s.prepareSegment(nil, 0)
	return s, nil
}

func (s *segment) restoreEnvelopes(isNeeded Filter, restore func(*protocol.Envelope)) error {
	log, records, err := durable.OpenRecordLog(s.path)
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	for _, data := range records {
		stored, err := parseRecord(data)
		if err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		s.notAfterMS = max(s.notAfterMS, stored.notAfterMS)
		if !isNeeded(stored.digest, stored.notAfterMS) {
			continue
		}
		// A copy, so that one restored envelope does not keep the whole file in memory.
		envelope, err := protocol.ParseFrame(slices.Clone(stored.frame))
		if err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		restore(envelope)
	}
	return nil
}

// prepareSegment starts to close full unless it is nil, to delete the segments that
// expired before durableTimeMS, and to create the next one.
func (s *Spool) prepareSegment(full *durable.RecordLog, durableTimeMS uint64) {
	var expiredPaths []string
	s.sealed = slices.DeleteFunc(s.sealed, func(old segment) bool {
		if old.notAfterMS < durableTimeMS || old.notAfterMS == 0 {
			expiredPaths = append(expiredPaths, old.path)
			return true
		}
		return false
	})
	next := openSegment{segment: segment{path: filepath.Join(s.directory, fmt.Sprintf("%012d", s.nextNumber))}}
	s.nextNumber++
	go func() {
		if full != nil {
			next.err = full.Close()
		}
		for _, path := range expiredPaths {
			next.err = errors.Join(next.err, os.Remove(path))
		}
		if next.err == nil {
			next.log, _, next.err = durable.OpenRecordLog(next.path)
		}
		s.next <- next
	}()
}

// Write makes envelopes durable with one fsync. durableTimeMS is the time of the
// last durable block: no later block has an envelope that expired before it.
func (s *Spool) Write(envelopes []*protocol.Envelope, durableTimeMS uint64) error {
	if s.current.log.Size() >= segmentSize {
		if err := s.startNextSegment(durableTimeMS); err != nil {
			return err
		}
	}
	// One write for each, because the log keeps a buffer as large as its largest write.
	for _, envelope := range envelopes {
		s.current.notAfterMS = max(s.current.notAfterMS, envelope.NotAfterMS)
		s.recordBuffer = appendRecord(s.recordBuffer[:0], envelope)
		if err := s.current.log.Append(s.recordBuffer); err != nil {
			return err
		}
	}
	return s.current.log.Sync()
}

func (s *Spool) startNextSegment(durableTimeMS uint64) error {
	next := <-s.next
	if next.err != nil {
		s.next <- next // Close receives it.
		return next.err
	}
	full := s.current
	s.current = next
	s.sealed = append(s.sealed, full.segment)
	s.prepareSegment(full.log, durableTimeMS)
	return nil
}

// Close releases the files.
func (s *Spool) Close() error {
	next := <-s.next
	if next.err == nil {
		next.err = next.log.Close()
	}
	return errors.Join(next.err, s.current.log.Close())
}
