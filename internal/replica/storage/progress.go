package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/purlane/custody/internal/platform/durable"
)

// Version 1 ends after ScrubbedRanges.
var progressFormat = durable.Format{Magic: "CSTDPROG", Version: 2}

// progress is the position of the background work, which a restart resumes.
type progress struct {
	// The blocks [MissingBegin, MissingEnd) were skipped by a snapshot sync.
	MissingBegin, MissingEnd uint64
	// ScrubbedRanges is the number of ranges of each kind that the running pass has verified.
	ScrubbedRanges [scrubbedKindCount]uint64
	// PeerArchivedHeight is the height up to which three peers had archived the blocks when
	// none supplied a missing one. The archiver may then delete the later segments. It does not count for completeness.
	PeerArchivedHeight uint64
	// HighestPeerArchivedHeight is the highest value that PeerArchivedHeight has had. The peers
	// from which it came may have lost their disks since.
	HighestPeerArchivedHeight uint64
	// ArchivedHeight is a copy of the archived height, in case its own file is lost.
	ArchivedHeight uint64
	Owner          Owner
}

func (p *progress) addMissingBlocks(begin, end uint64) {
	if p.MissingBegin < p.MissingEnd {
		begin, end = min(begin, p.MissingBegin), max(end, p.MissingEnd)
	}
	p.MissingBegin, p.MissingEnd = begin, end
}

// recordBackfill leaves the blocks [begin, end) missing. If a peer has supplied a block up to
// PeerArchivedHeight, the lower ones count as lacking until a fetch fails again.
func (p *progress) recordBackfill(begin, end uint64) {
	p.MissingBegin, p.MissingEnd = begin, end
	if end <= p.PeerArchivedHeight {
		p.PeerArchivedHeight = 0
	}
}

func (p *progress) isMissing(height uint64) bool {
	return p.MissingBegin <= height && height < p.MissingEnd
}

type progressFile struct {
	path    string
	current atomic.Pointer[progress]
	mutex   sync.Mutex // serializes saveProgress
	// corruption is why loadProgress could not use the file, or nil.
	corruption error
}

func getProgressPath(directory string) string { return filepath.Join(directory, "progress") }

func readProgress(directory string) (*progress, error) {
	return readExtendedDocument[progress](getProgressPath(directory), progressFormat)
}

// discardProgress takes all blocks up to snapshotHeight as missing.
func (f *progressFile) discardProgress(snapshotHeight uint64) {
	f.current.Store(&progress{MissingBegin: 1, MissingEnd: snapshotHeight + 1})
}

// loadProgress calls discardProgress if the file is lost. It writes only the file of a new store.
// snapshotHeight is the result of getHighestSnapshotHeight, so the missing blocks can be above the store's height.
func (f *progressFile) loadProgress(directory string, snapshotHeight uint64) error {
	f.path = getProgressPath(directory)
	loaded, err := readProgress(directory)
	if errors.Is(err, ErrCorrupt) {
		f.discardProgress(snapshotHeight)
		if snapshotHeight == 0 && errors.Is(err, fs.ErrNotExist) {
			return f.saveProgress(func(*progress) {})
		}
		f.corruption = err
		return nil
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
	return writeFixedDocument(f.path, progressFormat, &next)
}

// openProgress replaces a file that is lost or of another owner, except in a store that is opened
// offline: there a lost one must fail each check until the replica has run.
func (s *Store) openProgress(owner Owner) error {
	file, snapshotHeight := &s.progress, s.highestSnapshotHeight
	if err := file.loadProgress(s.directory, snapshotHeight); err != nil {
		return err
	}
	s.discardedFiles = errors.Join(s.discardedFiles, file.corruption)
	stored := file.current.Load().Owner
	switch {
	case s.peers == nil || stored == owner && file.corruption == nil:
		return nil
	case file.corruption != nil:
		s.logger.Warn("verifying all old blocks, because the list of the missing ones is lost", "cause", file.corruption)
	case stored != Owner{} && stored.ClusterID != owner.ClusterID && s.openedSnapshot.block.Height == 0 && s.GetHeight() > 0:
		return fmt.Errorf("%s belongs to cluster %s, expected %s, and no snapshot authenticates the blocks; if the configuration names the right data directory and genesis file, move %s away",
			file.path, stored.ClusterID, owner.ClusterID, s.directory)
	case stored != Owner{}:
		s.logger.Warn("verifying all old blocks, because the list of the missing ones is of another party or cluster",
			"path", file.path, "file_party", stored.Party, "file_cluster_id", stored.ClusterID)
		file.discardProgress(snapshotHeight)
	}
	return file.assignOwner(owner)
}

// scrubProgress writes the file again if it is corrupt or replaced, or lacks the archived height.
func (c *chainStore) scrubProgress() error {
	archivedHeight, expected := c.getArchivedHeight(), c.progress.current.Load()
	if stored, err := readProgress(c.directory); err == nil && *stored == *expected && stored.ArchivedHeight == archivedHeight {
		return nil
	}
	return c.checkWrite(c.progress.saveProgress(func(p *progress) { p.ArchivedHeight = archivedHeight }))
}

// Absence describes the old blocks that a party cannot supply.
type Absence struct {
	// LastHeight is the highest such block, or 0.
	LastHeight uint64
	// ArchivedHeight is the height up to which the blocks are in this or another party's archive, from which no replica serves them.
	ArchivedHeight uint64
}

// GetAbsence returns what the store tells its peers.
func (c *chainStore) GetAbsence() Absence {
	absence := Absence{LastHeight: c.getArchivedHeight(), ArchivedHeight: max(c.getUnservedHeight(), c.progress.current.Load().HighestPeerArchivedHeight)}
	if begin, end := c.getMissingBlocks(); begin < end {
		absence.LastHeight = end - 1
	}
	return absence
}

// getMissingBlocks returns the blocks [begin, end) that are yet to be fetched.
func (c *chainStore) getMissingBlocks() (begin, end uint64) {
	current := c.progress.current.Load()
	begin = max(current.MissingBegin, c.getArchivedHeight()+1)
	return begin, max(begin, current.MissingEnd)
}
