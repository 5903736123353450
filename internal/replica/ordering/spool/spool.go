package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
)

// segmentSize bounds the expired envelopes that a start reads, to twice this size.
const segmentSize = 4 << 20

// A write ends with the record that reaches minWriteSize, because the log keeps a buffer as large as its largest write.
const minWriteSize = 128 << 10

// maxPreloadBytes bounds the memory of the records that a start reads at a time, apart from one segment.
const maxPreloadBytes = 8 * segmentSize

// maxConcurrentReads bounds the segments that a start has open. Each earlier start can have left two small ones.
const maxConcurrentReads = 16

// segment is one record log of the spool.
type segment struct {
	path string
	// notAfterMS is the latest not_after among its envelopes, or an upper bound if it is corrupt.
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
	logger     *slog.Logger
	nextNumber uint64
	sealed     []segment
	current    openSegment
	// next delivers the segment after current. It is created ahead, because that
	// takes several fsyncs, and all replicas fill a segment at the same moment.
	next chan openSegment
	// Until RestoreEnvelopes, preloaded holds the records that Open has read, and
	// unreadPaths the later segments.
	preloaded   []record
	unreadPaths []string
	// recordBuffer is the scratch space of Write.
	recordBuffer []byte
}

// Filter reports whether the envelope with this digest and not_after is still needed.
type Filter func(digest protocol.Digest, notAfterMS uint64) bool

// Open reads the first stored segments, deletes those of them that expired before
// durableTimeMS, and starts a new one. It decodes no envelope, and so needs no state.
func Open(directory string, logger *slog.Logger, durableTimeMS uint64) (*Spool, error) {
	if err := durable.CreateDirectory(directory); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	s := &Spool{directory: directory, logger: logger, next: make(chan openSegment, 1)}
	for _, file := range files {
		number, err := strconv.ParseUint(file.Name(), 10, 64)
		if err != nil {
			continue
		}
		s.unreadPaths, s.nextNumber = append(s.unreadPaths, filepath.Join(directory, file.Name())), max(s.nextNumber, number+1)
	}
	s.prepareSegment(nil, 0)
	s.preloaded, err = s.readNextSegments()
	s.current = <-s.next
	if s.current.err != nil {
		return nil, errors.Join(err, s.current.err)
	}
	if err != nil {
		return nil, errors.Join(err, s.current.log.Close())
	}
	s.prepareSegment(nil, durableTimeMS)
	return s, nil
}

// readNextSegments moves the first unread segments to the sealed ones, up to the one that reaches
// maxPreloadBytes, and returns their records. It reads them concurrently, because each takes an fsync.
func (s *Spool) readNextSegments() ([]record, error) {
	var segments []segment
	for byteCount := int64(0); len(s.unreadPaths) > 0 && byteCount < maxPreloadBytes; s.unreadPaths = s.unreadPaths[1:] {
		// The read reports a failure.
		if info, err := os.Stat(s.unreadPaths[0]); err == nil {
			byteCount += info.Size()
		}
		segments = append(segments, segment{path: s.unreadPaths[0]})
	}
	records := make([][]record, len(segments))
	var readers errgroup.Group
	readers.SetLimit(maxConcurrentReads)
	for index := range segments {
		readers.Go(func() (err error) {
			records[index], err = s.readSegment(&segments[index])
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	s.sealed = append(s.sealed, segments...)
	return slices.Concat(records...), nil
}

// readSegment returns the records of target, and sets its notAfterMS.
func (s *Spool) readSegment(target *segment) ([]record, error) {
	records, err := readRecords(target.path)
	if errors.Is(err, durable.ErrCorrupt) {
		s.logger.Warn("skipping a corrupt spool segment; peers hold its envelopes", "error", err)
		// If the read error is transient and hit the peers too, the next start needs this file.
		target.notAfterMS = uint64(time.Now().Add(protocol.MaxEnvelopeLifetime + protocol.MaxClockSkew).UnixMilli())
	} else if err != nil {
		return nil, err
	}
	for _, stored := range records {
		target.notAfterMS = max(target.notAfterMS, stored.notAfterMS)
	}
	return records, nil
}

// RestoreEnvelopes calls restore for each stored envelope that isNeeded accepts. Call it
// once, before the first Write.
func (s *Spool) RestoreEnvelopes(isNeeded Filter, restore func(*protocol.Envelope)) (err error) {
	records := s.preloaded
	s.preloaded = nil
	for {
		if err := s.restoreRecords(records, isNeeded, restore); err != nil || len(s.unreadPaths) == 0 {
			return err
		}
		if records, err = s.readNextSegments(); err != nil {
			return err
		}
	}
}

func (s *Spool) restoreRecords(records []record, isNeeded Filter, restore func(*protocol.Envelope)) error {
	for _, stored := range records {
		if !isNeeded(stored.digest, stored.notAfterMS) {
			continue
		}
		// A copy, so that one restored envelope does not keep the whole file in memory.
		envelope, err := protocol.ParseFrame(slices.Clone(stored.frame))
		if err != nil {
			return fmt.Errorf("envelope %s in %s: %w", stored.digest, s.directory, err)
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
			if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
				next.err = errors.Join(next.err, err)
			}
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
	for len(envelopes) > 0 {
		var records [][]byte
		for s.recordBuffer = s.recordBuffer[:0]; len(envelopes) > 0 && len(s.recordBuffer) < minWriteSize; envelopes = envelopes[1:] {
			start := len(s.recordBuffer)
			s.recordBuffer = appendRecord(s.recordBuffer, envelopes[0])
			records = append(records, s.recordBuffer[start:])
			s.current.notAfterMS = max(s.current.notAfterMS, envelopes[0].NotAfterMS)
		}
		if err := s.current.log.Append(records...); err != nil {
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
