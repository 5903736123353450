package storage

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable"
)

// The file has a tree size (8), its root (32), and each index (8) of the attachmentList below that size.
var attachmentListFormat = durable.Format{Magic: "CSTDATLS", Version: 1}

func getAttachmentListPath(directory string) string {
	return filepath.Join(directory, "attachment-list")
}

// attachmentList has the index of each entry with a separate attachment. Their table is
// sparse, so without the list only a scan of the whole log could show that one is absent.
type attachmentList struct {
	// isComplete is false until the entries of the opened snapshot are listed.
	isComplete atomic.Bool
	// saveMutex serializes the writes of the file.
	saveMutex sync.Mutex

	mutex sync.Mutex
	// indexes is in ascending order.
	indexes []uint64
}

func (l *attachmentList) addIndex(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position, found := slices.BinarySearch(l.indexes, index); !found {
		l.indexes = slices.Insert(l.indexes, position, index)
	}
}

// listIndexes returns the listed indexes of [begin, end).
func (l *attachmentList) listIndexes(begin, end uint64) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	beginPosition, _ := slices.BinarySearch(l.indexes, begin)
	endPosition, _ := slices.BinarySearch(l.indexes, end)
	return slices.Clone(l.indexes[beginPosition:endPosition])
}

// findIndexFrom returns the first listed index from begin on, or maxTreeSize.
func (l *attachmentList) findIndexFrom(begin uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if position, _ := slices.BinarySearch(l.indexes, begin); position < len(l.indexes) {
		return l.indexes[position]
	}
	return maxTreeSize
}

// loadAttachmentList returns the number of entries that the file covers. That is 0 if the
// file is lost, or is not of a prefix of the opened snapshot's log.
func (l *logStore) loadAttachmentList() (listedSize uint64, err error) {
	body, err := durable.ReadDocument(getAttachmentListPath(l.directory), attachmentListFormat)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return 0, err
	}
	input := cryptobyte.String(body)
	var listedRoot [32]byte
	if !input.ReadUint64(&listedSize) || !input.CopyBytes(listedRoot[:]) || !l.isSnapshotPrefix(listedSize, listedRoot) {
		return 0, nil
	}
	for index := uint64(0); input.ReadUint64(&index); {
		l.attachmentList.addIndex(index)
	}
	return listedSize, nil
}

// isSnapshotPrefix reports false after a failed read.
func (l *logStore) isSnapshotPrefix(size uint64, root [32]byte) bool {
	actual, err := l.ReadSubtreeHash(0, size)
	return err == nil && size <= l.openedSize && actual == root
}

// completeAttachmentList scans the entries of the opened snapshot from listedSize onwards.
func (l *logStore) completeAttachmentList(listedSize uint64) {
	size := l.openedSize
	err := l.retryUntilDone("list the attachments", func() error {
		for listedSize < size {
			end := min((listedSize/entriesPerRange+1)*entriesPerRange, size)
			scan := logScan{ctx: l.ctx, log: l}
			if err := scan.scanEntries(listedSize, end); err != nil {
				return l.checkLogRead(listedSize, err)
			}
			listedSize = end
		}
		return nil
	})
	if err == nil {
		l.attachmentList.isComplete.Store(true)
		_ = l.checkWrite(l.saveAttachmentList(size))
	}
}

// saveAttachmentList writes the list of the first size entries, which a snapshot must cover. It
// keeps the older file if the list or the root is unknown, so that the next start scans more entries.
func (l *logStore) saveAttachmentList(size uint64) error {
	list := &l.attachmentList
	list.saveMutex.Lock()
	defer list.saveMutex.Unlock()
	root, err := l.ReadSubtreeHash(0, size)
	if isKnown := err == nil && list.isComplete.Load(); !isKnown {
		return nil
	}
	body := append(binary.BigEndian.AppendUint64(nil, size), root[:]...)
	for _, index := range list.listIndexes(0, size) {
		body = binary.BigEndian.AppendUint64(body, index)
	}
	return durable.WriteDocument(getAttachmentListPath(l.directory), attachmentListFormat, body)
}
