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
func (r *repairer) loadDamage() error {
	body, err := durable.ReadDocument(getDamagedPath(r.directory), damagedFormat)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	var kind uint8
	var number uint64
	for input := cryptobyte.String(body); input.ReadUint8(&kind) && input.ReadUint64(&number); {
		if rangeKind(kind) > snapshotRange {
			return durable.NewCorruptError("%s has the unknown kind %d", getDamagedPath(r.directory), kind)
		}
		r.damage.addRange(dataRange{rangeKind(kind), number})
	}
	return nil
}

func (r *repairer) saveDamage() error {
	r.damage.fileMutex.Lock()
	defer r.damage.fileMutex.Unlock()
	var body []byte
	for _, target := range r.damage.listRanges() {
		body = binary.BigEndian.AppendUint64(append(body, byte(target.kind)), target.number)
	}
	return durable.WriteDocument(getDamagedPath(r.directory), damagedFormat, body)
}

// saveOfflineDamage adds what the reads of an offline store have found to the repairs of the next start.
func (r *repairer) saveOfflineDamage() error {
	if r.peers != nil || r.damage.countRanges() == 0 {
		return nil
	}
	if err := r.loadDamage(); err != nil {
		return err
	}
	return r.saveDamage()
}

// saveDamageRepeatedly writes the file after each change, so that no read waits for an fsync.
func (r *repairer) saveDamageRepeatedly() {
	for r.Err() == nil && (r.ctx.Err() == nil || len(r.damage.unsaved) > 0) {
		select {
		case <-r.ctx.Done():
		case <-r.damage.unsaved:
			_ = r.checkWrite(r.saveDamage())
		}
	}
}
