package storage

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol/status"
)

var progressFormat = durable.Format{Magic: "CSTDPROG", Version: 1}

// progress is the position of the background work, which a restart resumes.
type progress struct {
	// The blocks [MissingBegin, MissingEnd) were skipped by a snapshot sync.
	MissingBegin, MissingEnd uint64
	// ScrubbedRanges is the number of ranges of each kind that the running pass has verified.
	ScrubbedRanges [scrubbedKindCount]uint64
}

func (p *progress) addMissingBlocks(begin, end uint64) {
	if p.MissingBegin < p.MissingEnd {
		begin, end = min(begin, p.MissingBegin), max(end, p.MissingEnd)
	}
	p.MissingBegin, p.MissingEnd = begin, end
}

func (p *progress) isMissing(height uint64) bool {
	return p.MissingBegin <= height && height < p.MissingEnd
}

type progressFile struct {
	path    string
	current atomic.Pointer[progress]
	mutex   sync.Mutex // serializes saveProgress
}

func getProgressPath(directory string) string { return filepath.Join(directory, "progress") }

func readProgress(directory string) (*progress, error) {
	body, err := durable.ReadDocument(getProgressPath(directory), progressFormat)
	if err != nil {
		return nil, err
	}
	loaded := new(progress)
	_, err = binary.Decode(body, binary.BigEndian, loaded)
	return loaded, err
}

// loadProgress takes all blocks up to snapshotHeight as missing if the file is lost.
func (f *progressFile) loadProgress(directory string, snapshotHeight uint64) error {
	f.path = getProgressPath(directory)
	loaded, err := readProgress(directory)
	if errors.Is(err, ErrCorrupt) {
		f.current.Store(new(progress))
		return f.saveProgress(func(p *progress) { p.addMissingBlocks(1, snapshotHeight+1) })
	} else if err != nil {
		return err
	}
	// A crash can interrupt InstallSnapshot before it has written the snapshot.
	loaded.MissingEnd = min(loaded.MissingEnd, snapshotHeight+1)
	f.current.Store(loaded)
	return nil
}

func (f *progressFile) saveProgress(change func(*progress)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := *f.current.Load()
	change(&next)
	f.current.Store(&next)
	body, err := binary.Append(nil, binary.BigEndian, &next)
	if err != nil {
		return err
	}
	return durable.WriteDocument(f.path, progressFormat, body)
}

// getMissingBlocks returns the blocks [begin, end) that are yet to be fetched.
func (s *Store) getMissingBlocks() (begin, end uint64) {
	current := s.progress.current.Load()
	begin = max(current.MissingBegin, s.getArchivedHeight()+1)
	return begin, max(begin, current.MissingEnd)
}

// GetStatus describes the store for operators.
func (s *Store) GetStatus() status.Storage {
	var fileSystem unix.Statfs_t
	_ = unix.Statfs(s.directory, &fileSystem) // A failure reads as a full disk.
	begin, end := s.getMissingBlocks()
	return status.Storage{
		MissingBlockCount: end - begin, ArchivedHeight: s.getArchivedHeight(), DamagedRangeCount: s.damage.countRanges(),
		IndexedEntryCount: s.ids.GetEnd(),
		FreeBytes:         fileSystem.Bavail * uint64(fileSystem.Bsize), CapacityBytes: fileSystem.Blocks * uint64(fileSystem.Bsize),
	}
}
