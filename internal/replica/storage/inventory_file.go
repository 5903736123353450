package storage

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
)

// The file has the Owner, and a savedSegment for each full segment that the inventory has verified. So a
// start reads only the segments that have changed. It is a cache: without it, a start reads them all.
var inventoryFormat = durable.Format{Magic: "CSTDINVT", Version: 1}

// inventorySaveInterval bounds the writes of the file. At the peak, seven segments fill in that time.
const inventorySaveInterval = time.Minute

// fileStamp changes when a file is written, truncated or replaced. The zero value stands for an absent file.
type fileStamp struct {
	Inode              uint64
	Size, ModifiedAtNS int64
}

type savedSegment struct {
	Table  TableID
	Number uint64
	Stamp  fileStamp
}

func getInventoryPath(directory string) string { return filepath.Join(directory, "inventory") }

// readFileStamp returns the zero value after any failure.
func readFileStamp(path string) fileStamp {
	file, err := os.Stat(path)
	if err != nil {
		return fileStamp{}
	}
	return fileStamp{file.Sys().(*syscall.Stat_t).Ino, file.Size(), file.ModTime().UnixNano()}
}

// parseInventory returns nil for a malformed body, and for that of another owner.
func parseInventory(body []byte, owner Owner) []savedSegment {
	var storedOwner Owner
	ownerSize, err := binary.Decode(body, binary.BigEndian, &storedOwner)
	if err != nil || storedOwner != owner {
		return nil
	}
	segments := make([]savedSegment, (len(body)-ownerSize)/binary.Size(savedSegment{}))
	if _, err := binary.Decode(body[ownerSize:], binary.BigEndian, segments); err != nil {
		return nil
	}
	return segments
}

// loadInventory precedes the first step, so that it does not delay a start. The caller holds mutex.
func (v *inventory) loadInventory() {
	v.verified = map[segmentID]fileStamp{}
	body, err := durable.ReadDocument(getInventoryPath(v.directory), inventoryFormat)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.logger.Warn("reading the slots of all segments, because the saved inventory is unreadable", "cause", err)
	}
	for _, saved := range parseInventory(body, v.chain.progress.current.Load().Owner) {
		v.verified[segmentID{saved.Table, saved.Number}] = saved.Stamp
	}
}

// saveInventory writes the file if a full segment has been verified since the last call.
func (v *inventory) saveInventory() error {
	segments := v.collectFullSegments()
	if segments == nil {
		return nil
	}
	// The types have fixed sizes, so encoding cannot fail.
	body, _ := binary.Append(nil, binary.BigEndian, v.chain.progress.current.Load().Owner)
	body, _ = binary.Append(body, binary.BigEndian, segments)
	return v.checkWrite(durable.WriteDocument(getInventoryPath(v.directory), inventoryFormat, body))
}

// collectFullSegments returns nil if nothing is unsaved. It forgets the segments that the store no longer has to hold.
func (v *inventory) collectFullSegments() (segments []savedSegment) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.hasUnsavedSegments {
		return nil
	}
	v.hasUnsavedSegments = false
	archivedHeight := v.chain.getArchivedHeight()
	for segment, stamp := range v.verified {
		if next, found := v.findSegmentFrom(segment, archivedHeight); !found || next != segment {
			delete(v.verified, segment)
		} else if v.isSegmentFull(segment) {
			segments = append(segments, savedSegment{segment.table, segment.number, stamp})
		}
	}
	return segments
}
