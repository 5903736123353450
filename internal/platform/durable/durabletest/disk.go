// Package durabletest has a disk for tests that loses, tears and reorders the
// writes that package durable has not synced.
//
// The code under test uses ordinary files in Disk.Directory. The disk takes the
// place of their syncs, and records what each has made durable. A test calls
// CutPower, stops the code, calls Restart and starts the code again.
package durabletest

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/test/suite"
)

// ErrPowerLost is the result of every sync between CutPower and Restart.
var ErrPowerLost = errors.New("the disk has lost power")

// disks maps the directory of each Disk to it.
var disks sync.Map

func init() { durable.InterceptSyncs(interceptSync) }

// SkipDeviceSyncs makes the syncs outside any Disk do nothing, except in the full suite.
// They are a third of the CPU time of tests that create thousands of files.
func SkipDeviceSyncs() {
	durable.InterceptSyncs(func(file *os.File) (bool, error) {
		isHandled, err := interceptSync(file)
		return isHandled || !suite.IsFull(), err
	})
}

func interceptSync(file *os.File) (isHandled bool, err error) {
	for path := filepath.Clean(file.Name()); path != filepath.Dir(path); path = filepath.Dir(path) {
		if hook, found := syncHooks.Load(path); found {
			if err := hook.(func(*os.File) error)(file); err != nil {
				return true, err
			}
		}
		if disk, found := disks.Load(path); found {
			if err := disk.(*Disk).syncFile(file); err != nil {
				return true, &fs.PathError{Op: "sync", Path: file.Name(), Err: err}
			}
			return true, nil
		}
	}
	return false, nil
}

// Disk is safe for concurrent use.
type Disk struct {
	// Directory is the root of the disk. Paths below it must be absolute.
	Directory string
	t         testing.TB

	mutex  sync.Mutex
	random *rand.Rand
	root   *inode
	inodes map[uint64]*inode
	// remainingSyncs is the number of syncs that succeed before the power is lost.
	remainingSyncs int
	isPowerLost    bool
}

// inode is a file or directory, whatever its names are.
type inode struct {
	// file keeps the inode's number and content after its last name is removed.
	file        *os.File
	isDirectory bool
	mode        fs.FileMode
	// The content or the entries at the last sync.
	syncedContent []byte
	syncedEntries map[string]*inode
}

// NewDisk returns an empty disk, which ends with the test. seed determines what LoseRandomWrites loses.
func NewDisk(t testing.TB, seed uint64) *Disk {
	d := &Disk{Directory: t.TempDir(), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	d.checkError(d.loadInodes())
	disks.Store(d.Directory, d)
	t.Cleanup(func() {
		disks.Delete(d.Directory)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.closeInodes()
	})
	return d
}

func (d *Disk) checkError(err error) {
	if err != nil {
		d.t.Errorf("test disk %s: %v", d.Directory, err)
	}
}

// CutPower makes every sync fail until Restart.
func (d *Disk) CutPower() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isPowerLost = true
}

// CutPowerAfter lets syncCount further syncs succeed, and cuts the power during the next.
func (d *Disk) CutPowerAfter(syncCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingSyncs = syncCount
}

// RestorePower lets syncs succeed again, and neither loses nor syncs anything. So a
// cut followed by RestorePower is a killed process.
func (d *Disk) RestorePower() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isPowerLost, d.remainingSyncs = false, math.MaxInt
}

// IsPowerLost reports whether the power has been cut since the last Restart.
func (d *Disk) IsPowerLost() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isPowerLost
}

// SyncAll makes everything durable, such as files that the test itself has written
// or corrupt, and restores the power. The code under test must have stopped.
func (d *Disk) SyncAll() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeInodes()
	d.checkError(d.loadInodes())
}

// ReadSynced returns the content that the file at path has after any power loss,
// unless later writes overwrite it. It is nil if the file could be lost.
func (d *Disk) ReadSynced(path string) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found := d.root
	for name := range strings.SplitSeq(strings.TrimPrefix(path, d.Directory+"/"), "/") {
		if found = found.syncedEntries[name]; found == nil {
			return nil
		}
	}
	return found.syncedContent
}

func (d *Disk) syncFile(file *os.File) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isPowerLost = d.isPowerLost || d.remainingSyncs == 0
	if d.isPowerLost {
		return ErrPowerLost
	}
	d.remainingSyncs--
	info, err := file.Stat()
	if err != nil {
		return err
	}
	synced := d.inodes[getInodeNumber(info)]
	if synced == nil {
		// file may be open for writing only.
		if synced, err = d.openInode(file.Name()); errors.Is(err, fs.ErrNotExist) {
			return nil // It has been removed, and no directory had made its name durable.
		} else if err != nil {
			return err
		}
	}
	return d.recordSync(synced, file.Name())
}

func (d *Disk) recordSync(synced *inode, path string) (err error) {
	if synced.isDirectory {
		synced.syncedEntries, err = d.readEntries(path)
	} else {
		synced.syncedContent, err = synced.readContent()
	}
	return err
}

func getInodeNumber(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *Disk) openInode(path string) (*inode, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if known := d.inodes[getInodeNumber(info)]; known != nil {
		return known, file.Close()
	}
	opened := &inode{file: file, isDirectory: info.IsDir(), mode: info.Mode().Perm()}
	d.inodes[getInodeNumber(info)] = opened
	return opened, nil
}

func (d *Disk) readEntries(directory string) (map[string]*inode, error) {
	listed, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	entries := make(map[string]*inode)
	for _, entry := range listed {
		child, err := d.openInode(filepath.Join(directory, entry.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue // Another goroutine has just removed or renamed it.
		} else if err != nil {
			return nil, err
		}
		entries[entry.Name()] = child
	}
	return entries, nil
}

func (n *inode) readContent() ([]byte, error) {
	info, err := n.file.Stat()
	if err != nil {
		return nil, err
	}
	content := make([]byte, info.Size())
	size, err := n.file.ReadAt(content, 0)
	if errors.Is(err, io.EOF) {
		err = nil // Another goroutine has just truncated it.
	}
	return content[:size], err
}

// loadInodes restores the power, and takes everything in the directory as durable.
func (d *Disk) loadInodes() (err error) {
	d.inodes, d.remainingSyncs, d.isPowerLost = make(map[uint64]*inode), math.MaxInt, false
	if d.root, err = d.openInode(d.Directory); err != nil {
		return err
	}
	return filepath.WalkDir(d.Directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		loaded, err := d.openInode(path)
		if err != nil {
			return err
		}
		return d.recordSync(loaded, path)
	})
}

func (d *Disk) closeInodes() {
	for _, known := range d.inodes {
		d.checkError(known.file.Close())
	}
}
