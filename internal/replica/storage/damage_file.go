package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
)

// The file has the kind (1) and the number (8) of each range of the damageSet.
var damagedFormat = durable.Format{Magic: "CSTDDAMG", Version: 1}

func getDamagedPath(directory string) string { return filepath.Join(directory, "damaged") }

// loadDamage schedules the repairs that the previous process has not finished.
func (s *Store) loadDamage() error {
	body, err := durable.ReadDocument(getDamagedPath(s.directory), damagedFormat)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, ErrCorrupt) && s.peers != nil:
		s.logger.Warn("verifying all old blocks, because the list of the damaged ones is lost", "cause", err)
		if err := s.progress.saveProgress(func(p *progress) { p.addMissingBlocks(1, s.highestSnapshotHeight+1) }); err != nil {
			return err
		}
		return s.saveDamage()
	case err != nil:
		return err
	}
	var kind uint8
	var number uint64
	for input := cryptobyte.String(body); input.ReadUint8(&kind) && input.ReadUint64(&number); {
		target := dataRange{rangeKind(kind), number}
		s.damage.addRange(target)
		s.needsIndexScrub = s.needsIndexScrub || target.kind == indexRange
	}
	return nil
}

func (s *Store) saveDamage() error {
	s.damage.fileMutex.Lock()
	defer s.damage.fileMutex.Unlock()
	var body []byte
	for _, target := range s.damage.listRanges() {
		body = binary.BigEndian.AppendUint64(append(body, byte(target.kind)), target.number)
	}
	return durable.WriteDocument(getDamagedPath(s.directory), damagedFormat, body)
}

// saveOfflineDamage adds what the reads of an offline store have found to the repairs of the next start.
func (s *Store) saveOfflineDamage() error {
	if s.peers != nil || s.damage.countRanges() == 0 {
		return nil
	}
	if err := s.loadDamage(); err != nil {
		return err
	}
	return s.saveDamage()
}

// saveDamageRepeatedly writes the file after each change, so that no read waits for an fsync.
func (s *Store) saveDamageRepeatedly() {
	for s.Err() == nil && (s.ctx.Err() == nil || len(s.damage.unsaved) > 0) {
		select {
		case <-s.ctx.Done():
		case <-s.damage.unsaved:
			_ = s.checkWrite(s.saveDamage())
		}
	}
}
