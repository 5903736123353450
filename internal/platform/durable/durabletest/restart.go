package durabletest

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Loss selects the unsynced writes that a power loss discards.
type Loss int

const (
	// LoseAllWrites leaves only what was synced. It reveals a missing sync every time.
	LoseAllWrites Loss = iota
	// LoseRandomWrites decides separately for each sector, file length and
	// directory entry. So a write can be torn, and a later one can survive an earlier one.
	LoseRandomWrites
)

const sectorSize = 512

// image is the content of a disk after a power loss, with parents before their children.
type image struct {
	disk        *Disk
	lossPercent int
	files       []imageFile
}

type imageFile struct {
	// path is relative to the root.
	path        string
	isDirectory bool
	mode        fs.FileMode
	content     []byte
	source      *inode
}

// Restart replaces the files with what a power loss leaves of them, and restores
// the power. A file that keeps its path also keeps its inode. The code under test must have stopped.
func (d *Disk) Restart(loss Loss) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	surviving := d.buildImage(loss)
	err := surviving.removeOtherFiles()
	d.closeInodes()
	d.checkError(errors.Join(err, surviving.writeFiles(d.Directory), d.loadInodes()))
}

// removeOtherFiles removes each file and directory that the image lacks at its path.
func (m *image) removeOtherFiles() error {
	sources := map[string]*inode{m.disk.Directory: m.disk.root}
	for _, file := range m.files {
		sources[filepath.Join(m.disk.Directory, file.path)] = file.source
	}
	return filepath.WalkDir(m.disk.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		current, err := m.disk.openInode(path)
		if err != nil || current == sources[path] {
			return err
		}
		if err := os.RemoveAll(path); err != nil || !entry.IsDir() {
			return err
		}
		return filepath.SkipDir
	})
}

// CopySynced returns a temporary directory with the files that LoseAllWrites
// would leave now. The code under test may be running.
func (d *Disk) CopySynced() (directory string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	directory = d.t.TempDir()
	d.checkError(d.buildImage(LoseAllWrites).writeFiles(directory))
	return directory
}

func (d *Disk) buildImage(loss Loss) *image {
	built := &image{disk: d, lossPercent: 100}
	if loss == LoseRandomWrites {
		// A low rate leaves single gaps in long runs of surviving writes.
		built.lossPercent = []int{1, 10, 50, 90}[d.random.IntN(4)]
	}
	d.checkError(built.addDirectory(d.root, "."))
	return built
}

func (m *image) isLost() bool {
	return m.lossPercent == 100 || m.disk.random.IntN(100) < m.lossPercent
}

// readCurrentEntries returns the synced entries of a directory that is no longer at path.
func (m *image) readCurrentEntries(directory *inode, path string) (map[string]*inode, error) {
	path = filepath.Join(m.disk.Directory, path)
	current, err := m.disk.openInode(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if current != directory {
		return directory.syncedEntries, nil
	}
	return m.disk.readEntries(path)
}

func (m *image) addDirectory(directory *inode, path string) (err error) {
	current := directory.syncedEntries
	if m.lossPercent < 100 {
		if current, err = m.readCurrentEntries(directory, path); err != nil {
			return err
		}
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(current)), maps.Keys(directory.syncedEntries))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		child := current[name]
		if m.isLost() {
			child = directory.syncedEntries[name]
		}
		if child == nil {
			continue
		}
		if err := m.addInode(child, filepath.Join(path, name)); err != nil {
			return err
		}
	}
	return nil
}

func (m *image) addInode(added *inode, path string) error {
	file := imageFile{path: path, isDirectory: added.isDirectory, mode: added.mode, content: added.syncedContent, source: added}
	if added.isDirectory {
		m.files = append(m.files, file)
		return m.addDirectory(added, path)
	}
	if m.lossPercent < 100 {
		current, err := added.readContent()
		if err != nil {
			return err
		}
		file.content = m.mixContent(added.syncedContent, current)
	}
	m.files = append(m.files, file)
	return nil
}

// mixContent takes each sector from synced or current, and a length between theirs.
func (m *image) mixContent(synced, current []byte) []byte {
	mixed := make([]byte, max(len(synced), len(current)))
	copy(mixed, synced)
	for offset := 0; offset < len(current); offset += sectorSize {
		sector := current[offset:min(offset+sectorSize, len(current))]
		if !bytes.Equal(sector, mixed[offset:][:len(sector)]) && !m.isLost() {
			copy(mixed[offset:], sector)
		}
	}
	if !m.isLost() {
		return mixed[:len(current)]
	}
	shorter := min(len(synced), len(current))
	return mixed[:shorter+m.disk.random.IntN(len(mixed)-shorter+1)]
}

func (m *image) writeFiles(directory string) (err error) {
	for _, file := range m.files {
		if path := filepath.Join(directory, file.path); file.isDirectory {
			err = errors.Join(err, os.MkdirAll(path, file.mode))
		} else {
			err = errors.Join(err, os.WriteFile(path, file.content, file.mode))
		}
	}
	return err
}
