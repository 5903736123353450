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
	"github.com/purlane/custody/internal/protocol"
)

var snapshotFormat = durable.Format{Magic: "CSTDSNAP", Version: 2}

const (
	snapshotDirectory = "snapshots"
	snapshotExtension = ".snapshot"
	// RetainedSnapshotCount lets parties at different heights offer a common
	// snapshot, and a start fall back from a damaged one.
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
	repairer       *repairer
	openedSnapshot *snapshot
	// highestSnapshotHeight is that of openedSnapshot, or of a later snapshot that the start could not read.
	highestSnapshotHeight uint64
	// snapshots lists the files, oldest first.
	snapshots atomic.Pointer[[]SnapshotInfo]
	// mutex serializes changes of the files, and guards lastSnapshot,
	// from which the newest is written again if it is damaged.
	mutex        sync.Mutex
	lastSnapshot *snapshot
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

// readSnapshots returns the last intact snapshot, or the empty one, and lists
// the intact snapshots and all other files.
func readSnapshots(directory string) (last *snapshot, intact []SnapshotInfo, others []otherFile, err error) {
	return readOwnSnapshots(directory, nil)
}

// readOwnSnapshots also counts the snapshots of another cluster as other files. It fails if all are
// such, because the configuration may then be wrong, and not the store.
func readOwnSnapshots(directory string, isForeignState func(state []byte) bool) (last *snapshot, intact []SnapshotInfo, others []otherFile, err error) {
	var foreignPaths []string
	last = &snapshot{block: new(protocol.Block)}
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
			return nil, nil, nil, err
		}
		if isForeignState != nil && isForeignState(parsed.state) {
			foreignPaths, others = append(foreignPaths, path), append(others, otherFile{path: path})
			continue
		}
		last, intact = parsed, append(intact, parsed.describeEncoding(encoded))
	}
	if len(foreignPaths) > 0 && len(intact) == 0 {
		return nil, nil, nil, fmt.Errorf("the snapshots %q are of another cluster; if the configuration names the right data directory and genesis file, delete them", foreignPaths)
	}
	return last, intact, others, err
}

// loadSnapshots removes the other files, except in a store that is opened offline:
// there they must fail each check until the replica has run. It keeps an unreadable snapshot above
// the last intact one for the next start: once blocks are archived, no replay can restore its state.
func (s *snapshotSet) loadSnapshots(isForeignState func(state []byte) bool) (*snapshot, error) {
	last, intact, others, err := readOwnSnapshots(s.directory, isForeignState)
	s.snapshots.Store(&intact)
	s.lastSnapshot = last
	if last != nil {
		s.highestSnapshotHeight = getHighestSnapshotHeight(last, others)
	}
	for _, other := range others {
		path := other.path
		if other.isUnreadable && path > getSnapshotPath(s.directory, last.block.Height) {
			s.logger.Warn("skipping the snapshot, which cannot be read; the next start reads it again", "path", path)
			s.discardedFiles = errors.Join(s.discardedFiles, durable.NewCorruptError("read %s: %w", path, syscall.EIO))
			continue
		}
		if filepath.Ext(path) == snapshotExtension {
			s.logger.Warn("discarding the snapshot, which is corrupt or of another cluster", "path", path)
			s.discardedFiles = errors.Join(s.discardedFiles, durable.NewCorruptError("%s fails its checksum, or is of another cluster", path))
		}
		if s.peers != nil {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return last, err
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
	s.lastSnapshot = added
	encoded := added.marshalFields()
	err := writeSnapshotFile(s.directory, added.block.Height, encoded)
	if err != nil {
		return err
	}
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

// repairSnapshots writes the newest snapshot again if it is damaged, and removes
// the other damaged ones.
func (s *snapshotSet) repairSnapshots() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var retained []SnapshotInfo
	for _, info := range s.ListSnapshots() {
		path := getSnapshotPath(s.directory, info.Height)
		_, err := s.ReadSnapshot(info.Height)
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
	return s.scrubSnapshots()
}

// checkNewestSnapshot fails, and schedules the repair, if the file of the newest snapshot is
// missing or has another size. Once blocks are archived, no replay can restore its state.
func (s *snapshotSet) checkNewestSnapshot() error {
	snapshots := s.ListSnapshots()
	if len(snapshots) == 0 {
		return nil
	}
	newest := snapshots[len(snapshots)-1]
	file, err := os.Stat(getSnapshotPath(s.directory, newest.Height))
	if err == nil && uint64(file.Size()) == durable.HeaderSize+newest.ByteCount+durable.ChecksumSize {
		return nil
	}
	return s.repairer.checkRead(dataRange{kind: snapshotRange}, s.scrubSnapshots())
}

// InstallSnapshot makes another party's snapshot, which the caller has
// authenticated, the only one of the closed store in directory. The next Start
// fetches what the store lacks of it. The stored history may be forged, so stored
// entries, blocks and pairs of the index stay only where they match the snapshot.
func InstallSnapshot(directory string, encoded []byte) error {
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
