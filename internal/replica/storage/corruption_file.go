package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
)

// The file has the kind (1) and the number (8) of each range of the corruptionSet.
var corruptFormat = durable.Format{Magic: "CSTDDAMG", Version: 1}

func getCorruptPath(directory string) string { return filepath.Join(directory, "damaged") }

// loadCorruption schedules the repairs that the previous process has not finished.
func (r *repairer) loadCorruption() error {
	body, err := durable.ReadDocument(getCorruptPath(r.directory), corruptFormat)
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
			return durable.NewCorruptError("%s has the unknown kind %d", getCorruptPath(r.directory), kind)
		}
		r.corruption.addRange(dataRange{rangeKind(kind), number})
	}
	return nil
}

func (r *repairer) saveCorruption() error {
	r.corruption.fileMutex.Lock()
	defer r.corruption.fileMutex.Unlock()
	var body []byte
	for _, target := range r.corruption.listRanges() {
		body = binary.BigEndian.AppendUint64(append(body, byte(target.kind)), target.number)
	}
	return durable.WriteDocument(getCorruptPath(r.directory), corruptFormat, body)
}

// saveOfflineCorruption adds what the reads of an offline store have found to the repairs of the next start.
func (r *repairer) saveOfflineCorruption() error {
	if r.peers != nil || r.corruption.countRanges() == 0 {
		return nil
	}
	if err := r.loadCorruption(); err != nil {
		return err
	}
	return r.saveCorruption()
}

// saveCorruptionRepeatedly writes the file after each change, so that no read waits for an fsync.
func (r *repairer) saveCorruptionRepeatedly() {
	for r.Err() == nil && (r.ctx.Err() == nil || len(r.corruption.unsaved) > 0) {
		select {
		case <-r.ctx.Done():
		case <-r.corruption.unsaved:
			_ = r.checkWrite(r.saveCorruption())
		}
	}
}
