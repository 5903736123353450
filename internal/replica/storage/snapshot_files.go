package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/paged"
	"github.com/purlane/custody/internal/protocol"
)

var snapshotFormat = durable.Format{Magic: "CSTDSNAP", Version: 2}

const (
	snapshotDirectory = "snapshots"
	snapshotExtension = ".snapshot"
	// RetainedSnapshotCount lets parties at different heights offer a common
	// snapshot, and a start fall back from a corrupt one.
	RetainedSnapshotCount = 4
)

// SnapshotInfo describes the encoding of a snapshot.
type SnapshotInfo struct {
	Height, TreeSize, ByteCount uint64
	Digest                      protocol.Digest
}

func (s *snapshot) describeEncoding(encoded []byte) SnapshotInfo {
	return SnapshotInfo{s.block.Height, s.edge.size, uint64(len(encoded)), sha256.Sum256(encoded)}
}

func getSnapshotPath(directory string, height uint64) string {
	return filepath.Join(directory, snapshotDirectory, fmt.Sprintf("%016d%s", height, snapshotExtension))
}

// snapshotSet is the files of the snapshots.
type snapshotSet struct {
	*environment
	repairer *repairer
	// openedSnapshot has no state. That is in openedState, which does not retain it for long.
	openedSnapshot *snapshot
	openedState    atomic.Pointer[paged.Snapshot]
	// highestSnapshotHeight is that of openedSnapshot, or of a later snapshot that the start could not read.
	highestSnapshotHeight uint64
	// snapshots lists the files, oldest first.
	snapshots atomic.Pointer[[]SnapshotInfo]
	// mutex serializes changes of the files, and guards the fields below.
	mutex sync.Mutex
	// lastSnapshot is the newest, whose files are written again if they are corrupt.
	lastSnapshot *snapshot
	pages        pageFiles
}

// otherFile is a file in snapshotDirectory that is not an intact snapshot of this cluster.
type otherFile struct {
	path string
	// isUnreadable is true for a snapshot whose read failed with EIO, so that it may be intact.
	isUnreadable bool
}

// getHighestSnapshotHeight returns the height of last, or of a later unreadable snapshot, which the next start may open.
func getHighestSnapshotHeight(last *snapshot, others []otherFile) uint64 {
	highest := last.block.Height
	for _, other := range others {
		height, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(other.path), snapshotExtension), 10, 64)
		if other.isUnreadable && err == nil {
			highest = max(highest, height)
		}
	}
	return highest
}

// storedSnapshot is a snapshot whose own file is intact.
type storedSnapshot struct {
	*snapshot
	info SnapshotInfo
}

// summarizeSnapshots returns the last snapshot, or the empty one, and describes all.
func summarizeSnapshots(stored []storedSnapshot) (last *snapshot, infos []SnapshotInfo) {
	last = &snapshot{block: new(protocol.Block)}
	for _, next := range stored {
		last, infos = next.snapshot, append(infos, next.info)
	}
	return last, infos
}

// readSnapshots returns the last intact snapshot, or the empty one, and lists
// the intact snapshots and all other files. It reads no page.
func readSnapshots(directory string) (last *snapshot, intact []SnapshotInfo, others []otherFile, err error) {
	stored, others, err := readOwnSnapshots(directory, nil)
	last, intact = summarizeSnapshots(stored)
	return last, intact, others, err
}

// readOwnSnapshots also counts the snapshots of another cluster as other files. It fails if all are
// such, because the configuration may then be wrong, and not the store.
func readOwnSnapshots(directory string, hasClusterMismatch func(state []byte) bool) (intact []storedSnapshot, others []otherFile, err error) {
	var mismatchedPaths []string
	files, err := os.ReadDir(filepath.Join(directory, snapshotDirectory))
	for _, file := range files {
		path := filepath.Join(directory, snapshotDirectory, file.Name())
		encoded, err := durable.ReadDocument(path, snapshotFormat)
		if errors.Is(err, ErrCorrupt) || filepath.Ext(path) != snapshotExtension {
			others = append(others, otherFile{path, errors.Is(err, syscall.EIO) && filepath.Ext(path) == snapshotExtension})
			continue
		}
		var parsed *snapshot
		if err == nil {
			parsed, err = parseSnapshot(encoded)
		}
		if err != nil {
			return nil, nil, err
		}
		if hasClusterMismatch != nil && hasClusterMismatch(parsed.state.Root) {
			mismatchedPaths, others = append(mismatchedPaths, path), append(others, otherFile{path: path})
			continue
		}
		intact = append(intact, storedSnapshot{parsed, parsed.describeEncoding(encoded)})
	}
	if len(mismatchedPaths) > 0 && len(intact) == 0 {
		return nil, nil, fmt.Errorf("the snapshots %q are of another cluster; if the configuration names the right data directory and genesis file, delete them", mismatchedPaths)
	}
	return intact, others, err
}

// loadSnapshots removes the other files, except in a store that is opened offline:
// there they must fail each check until the replica has run. It keeps an unreadable snapshot above
// the last intact one for the next start: once blocks are archived, no replay can restore its state.
func (s *snapshotSet) loadSnapshots(hasClusterMismatch func(state []byte) bool) (*snapshot, error) {
	stored, others, err := readOwnSnapshots(s.directory, hasClusterMismatch)
	if err != nil {
		return nil, err
	}
	stored, incomplete, err := s.loadPages(stored)
	if err != nil {
		return nil, err
	}
	others = append(others, incomplete...)
	last, intact := summarizeSnapshots(stored)
	s.snapshots.Store(&intact)
	s.lastSnapshot, s.highestSnapshotHeight = last, getHighestSnapshotHeight(last, others)
	s.openedState.Store(last.state)
	for _, other := range others {
		path := other.path
		if other.isUnreadable && path > getSnapshotPath(s.directory, last.block.Height) {
			s.logger.Warn("skipping the snapshot, which cannot be read; the next start reads it again", "path", path)
			s.discardedFiles = errors.Join(s.discardedFiles, durable.NewCorruptError("read %s: %w", path, syscall.EIO))
			continue
		}
		if filepath.Ext(path) == snapshotExtension {
			s.logger.Warn("discarding the snapshot, which is damaged or of another cluster", "path", path)
			s.discardedFiles = errors.Join(s.discardedFiles, durable.NewCorruptError("%s fails its checksum, lacks an intact page, or is of another cluster", path))
		}
		if s.peers != nil {
			err = errors.Join(err, os.Remove(path))
		}
	}
	opened := *last
	opened.state = nil
	return &opened, err
}

// writeSnapshotFile first creates the directory of the snapshots, if an operator has deleted it.
func writeSnapshotFile(directory string, height uint64, encoded []byte) error {
	path := getSnapshotPath(directory, height)
	if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteDocument(path, snapshotFormat, encoded)
}

func (s *snapshotSet) addSnapshotFile(added *snapshot) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.addPages(added); err != nil {
		return err
	}
	s.lastSnapshot = added
	s.openedState.Store(nil)
	encoded := added.marshalFields()
	if err := writeSnapshotFile(s.directory, added.block.Height, encoded); err != nil {
		return err
	}
	s.metrics.snapshotBytes.Add(float64(len(encoded)))
	// That write has made the earlier removals durable, so no snapshot can return without its pages.
	err := s.removeUnusedPages(added)
	retained := slices.DeleteFunc(slices.Clone(s.ListSnapshots()), func(info SnapshotInfo) bool { return info.Height == added.block.Height })
	retained = append(retained, added.describeEncoding(encoded))
	for ; len(retained) > RetainedSnapshotCount; retained = retained[1:] {
		err = errors.Join(err, os.RemoveAll(getSnapshotPath(s.directory, retained[0].Height)))
	}
	s.snapshots.Store(&retained)
	return err
}

// ListSnapshots returns the latest durable snapshots, oldest first.
func (s *snapshotSet) ListSnapshots() []SnapshotInfo { return *s.snapshots.Load() }

// ReadSnapshot returns the encoding of a snapshot that ListSnapshots still has.
func (s *snapshotSet) ReadSnapshot(height uint64) ([]byte, error) {
	path := getSnapshotPath(s.directory, height)
	encoded, err := durable.ReadDocument(path, snapshotFormat)
	for _, info := range s.ListSnapshots() {
		if err == nil && info.Height == height && info.Digest != sha256.Sum256(encoded) {
			return nil, durable.NewCorruptError("%s was replaced by another snapshot", path)
		}
	}
	return encoded, err
}

// scrubSnapshots verifies the listed snapshots, and returns the first error.
func (s *snapshotSet) scrubSnapshots() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, info := range s.ListSnapshots() {
		if _, err := s.ReadSnapshot(info.Height); err != nil {
			return err
		}
	}
	return nil
}

// repairSnapshots writes the corrupt files of the newest snapshot again, and removes
// the other corrupt snapshots.
func (s *snapshotSet) repairSnapshots() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lostPages, err := s.repairPages()
	if err != nil {
		return err
	}
	var retained []SnapshotInfo
	for _, info := range s.ListSnapshots() {
		path := getSnapshotPath(s.directory, info.Height)
		_, err := s.ReadSnapshot(info.Height)
		if slices.ContainsFunc(s.pages.digestsByHeight[info.Height], func(digest protocol.Digest) bool { return lostPages[digest] }) {
			err = ErrCorrupt
		}
		switch {
		case !errors.Is(err, ErrCorrupt):
			retained = append(retained, info)
		case info.Height == s.lastSnapshot.block.Height:
			retained = append(retained, info)
			err = s.checkWrite(writeSnapshotFile(s.directory, info.Height, s.lastSnapshot.marshalFields()))
		default:
			err = s.checkWrite(os.RemoveAll(path))
		}
		if err != nil {
			return err
		}
	}
	s.snapshots.Store(&retained)
	return nil
}

func (s *snapshotSet) repairRange(uint64) error {
	if err := s.repairSnapshots(); err != nil {
		return err
	}
	return errors.Join(s.scrubSnapshots(), s.scrubPages(0))
}

// checkNewestSnapshot fails, and schedules the repair, if the file of the newest snapshot is
// missing or has another size, or a page is missing. Once blocks are archived, no replay can restore its state.
func (s *snapshotSet) checkNewestSnapshot() error {
	snapshots := s.ListSnapshots()
	if len(snapshots) == 0 {
		return nil
	}
	newest := snapshots[len(snapshots)-1]
	file, err := os.Stat(getSnapshotPath(s.directory, newest.Height))
	if err == nil && uint64(file.Size()) == durable.HeaderSize+newest.ByteCount+durable.ChecksumSize && s.hasNewestPages() {
		return nil
	}
	return s.repairer.checkRead(dataRange{kind: snapshotRange}, errors.Join(s.scrubSnapshots(), s.scrubPages(0)))
}

// InstallSnapshot makes another party's snapshot, which the caller has
// authenticated, the only one of the closed store in directory. The next Start
// fetches what the store lacks of it. The stored history may be forged, so stored
// entries, blocks and pairs of the index stay only where they match the snapshot.
// pages has those of ListPageDigests.
func InstallSnapshot(directory string, encoded []byte, pages ...*paged.Page) error {
	installed, err := parseSnapshot(encoded)
	if err != nil {
		return err
	}
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	previous, replaced, others, err := readSnapshots(directory)
	if err != nil {
		return err
	}
	if err := installPages(directory, installed.pageDigests, pages); err != nil {
		return err
	}
	var file progressFile
	if err := file.loadProgress(directory, getHighestSnapshotHeight(previous, others)); err != nil {
		return err
	}
	if err := file.saveProgress(func(p *progress) {
		p.addMissingBlocks(min(previous.block.Height+1, installed.block.Height), installed.block.Height+1)
	}); err != nil {
		return err
	}
	if err := writeSnapshotFile(directory, installed.block.Height, encoded); err != nil {
		return err
	}
	for _, info := range replaced {
		if info.Height != installed.block.Height {
			err = errors.Join(err, os.Remove(getSnapshotPath(directory, info.Height)))
		}
	}
	for _, other := range others {
		if other.isUnreadable && other.path != getSnapshotPath(directory, installed.block.Height) {
			err = errors.Join(err, os.Remove(other.path))
		}
	}
	return errors.Join(err, durable.SyncDirectory(filepath.Join(directory, snapshotDirectory)))
}
