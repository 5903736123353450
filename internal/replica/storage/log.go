package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/platform/durable"
)

// logStore is the log as its readers see it: the tree and the attachments. Each read
// reports damage to the repairer.
type logStore struct {
	*environment
	repairer    *repairer
	tree        *tree
	attachments *durable.Table
	// attachmentList tells the inventory which records attachments must hold.
	attachmentList attachmentList
	// openedSize is the tree size of the snapshot that Open found.
	openedSize uint64
	unfetched  unfetchedEntries
}

// GetSize returns the number of entries.
func (l *logStore) GetSize() uint64 { return l.tree.queuedSize.Load() }

// extendTree returns a head that covers the first size entries, or all if there are
// fewer. If it fails, the store stops, and the head is an older one.
func (l *logStore) extendTree(size uint64) (*treeHead, error) {
	if head := l.tree.head.Load(); head.size >= min(size, l.GetSize()) {
		return head, nil
	}
	l.tree.hashMutex.Lock()
	defer l.tree.hashMutex.Unlock()
	err := l.checkWritable()
	if err == nil {
		err = l.checkWrite(l.tree.hashQueuedLeaves())
	}
	return l.tree.head.Load(), err
}

// GetTreeHead returns the number of entries and their RFC 6962 root hash. A store
// that has stopped may return those of a prefix.
func (l *logStore) GetTreeHead() (size uint64, root [32]byte) {
	head, _ := l.extendTree(l.GetSize()) // GetFailed reports the error.
	return head.size, head.root
}

func (l *logStore) readLeaf(index uint64) (*leaf, error) {
	head, err := l.extendTree(index + 1)
	if err != nil {
		return nil, err
	}
	found, err := head.readLeaf(index)
	return found, l.checkLogRead(index, err)
}

// ReadEntry returns the entry at index.
func (l *logStore) ReadEntry(index uint64) ([]byte, error) {
	found, err := l.readLeaf(index)
	if err != nil {
		return nil, err
	}
	return found.data, nil
}

// ReadSaltedEntries returns the entries at indexes with their salts. It needs no message.
func (l *logStore) ReadSaltedEntries(indexes []uint64) ([]SaltedEntry, error) {
	entries := make([]SaltedEntry, len(indexes))
	for i, index := range indexes {
		found, err := l.readLeaf(index)
		if err != nil {
			return nil, err
		}
		entries[i] = found.getSaltedEntry()
	}
	return entries, nil
}

func (l *logStore) readAttachment(index uint64, digest []byte) ([]byte, error) {
	attachment, err := l.attachments.Read(index)
	if err != nil {
		return nil, err
	}
	return attachment, verifyAttachment(index, attachment, digest)
}

func verifyAttachment(index uint64, attachment, digest []byte) error {
	if actual := sha256.Sum256(attachment); !bytes.Equal(actual[:], digest) {
		return durable.NewCorruptError("attachment of entry %d does not match its digest", index)
	}
	return nil
}

// WaitForRoot returns the root of the tree of size entries. If that depends on damaged data, it waits for the repair.
func (l *logStore) WaitForRoot(size uint64) ([32]byte, error) {
	for {
		root, err := l.ReadSubtreeHash(0, size)
		if err == nil {
			return root, nil
		}
		if err := l.repairer.waitForRepair(err); err != nil {
			return root, err
		}
	}
}

// ReadSubtreeHash returns the RFC 6962 hash of the entries [begin, end), which
// must be a node of the tree of some size up to GetSize.
func (l *logStore) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	head, err := l.extendTree(end)
	if err != nil {
		return [32]byte{}, err
	}
	hash, err := head.readSubtreeHash(begin, end)
	return hash, l.checkLogRead(end-1, err)
}

func (l *logStore) exportAttachment(index uint64) ([]byte, error) {
	found, err := l.readLeaf(index)
	if err != nil {
		return nil, err
	}
	if !found.hasSeparateAttachment() {
		return nil, fmt.Errorf("entry %d has no separate attachment", index)
	}
	attachment, err := l.readAttachment(index, found.secret)
	return attachment, l.checkLogRead(index, err)
}

func (l *logStore) checkLogRead(index uint64, err error) error {
	return l.repairer.checkRead(dataRange{logRange, index / entriesPerRange}, err)
}

func (l *logStore) listLogTables() []*durable.Table { return append(l.tree.tables[:], l.attachments) }

// syncLog makes the written records of the log durable.
func (l *logStore) syncLog() (err error) {
	for _, table := range l.listLogTables() {
		err = errors.Join(err, table.Sync())
	}
	return err
}

// syncEntries makes the stored records of the entries [begin, end) durable. A scan accepts those that
// an earlier process left in the page cache, and syncLog covers only the writes of this one.
func (l *logStore) syncEntries(begin, end uint64) error {
	err := l.attachments.SyncRange(begin, end)
	for level, table := range l.tree.tables {
		err = errors.Join(err, table.SyncRange(countRecords(begin, level), countRecords(end, level)+1))
	}
	return l.checkWrite(err)
}
