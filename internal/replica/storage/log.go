package storage

import (
	"errors"

	"github.com/purlane/custody/internal/platform/durable"
)

// logStore is the log: the tree and the attachments.
type logStore struct {
	*environment
	// logReader has ReachLocal.
	*logReader
	repairer    *repairer
	tree        *tree
	attachments *durable.Table
	heldChunks  *heldChunks
	// attachmentList tells the inventory which records attachments must hold.
	attachmentList attachmentList
	// openedSize is the tree size of the snapshot that Open found.
	openedSize uint64
	unfetched  unfetchedEntries
	// tags and kept stand in for the chunks that are leaving.
	tags, kept *durable.Table
	// prefetched has the canonical chunks that a remote read has fetched beyond the one that it needed.
	prefetched slotCache[[]byte]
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

// WaitForRoot returns the root of the tree of size entries. If that depends on corrupt data, it waits for the repair.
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

func (l *logStore) checkLogRead(index uint64, err error) error {
	return l.repairer.checkRead(dataRange{logRange, index / entriesPerRange}, err)
}

func (l *logStore) listLogTables() []*durable.Table {
	return append(l.tree.tables[:], l.attachments, l.tags, l.kept)
}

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
	err := errors.Join(l.attachments.SyncRange(begin, end), l.kept.SyncRange(begin/fanOut, end/fanOut+1), l.tags.SyncRange(begin/entriesPerTagRecord, end/entriesPerTagRecord+1))
	for level, table := range l.tree.tables {
		err = errors.Join(err, table.SyncRange(countRecords(begin, level), countRecords(end, level)+1))
	}
	return l.checkWrite(err)
}
