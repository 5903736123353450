package storage

import (
	"context"
	"errors"

	"github.com/purlane/custody/internal/protocol"
)

// TableID identifies a kind of record that parties exchange. The values below
// TableAttachments are the levels of the log.
type TableID uint32

const (
	// TableChunks has the entries with their salts.
	TableChunks TableID = 0
	// TableAttachments is numbered by log index.
	TableAttachments TableID = levelCount
	// TableBlocks is numbered by height.
	TableBlocks TableID = levelCount + 1
)

// RecordRange is Count records from First. Blocks are in descending order,
// because each authenticates its parent. Other records are in ascending order.
type RecordRange struct {
	Table        TableID
	First, Count uint64
}

// ErrUnprovenRequest rejects a response without blaming its sender: its first block is not
// the parent of the stored child, but that child may be foreign.
var ErrUnprovenRequest = errors.New("the block is not the parent of the stored child, which may be foreign")

// Peers is the store's access to the other parties, none of which it trusts.
type Peers interface {
	// FetchRecords returns a non-empty prefix of requested that verify has
	// accepted, or an error once it has tried several peers.
	FetchRecords(ctx context.Context, requested RecordRange, verify func(records [][]byte) error) ([][]byte, error)
	// FetchArchivedHeight returns a height up to which an honest party reports that
	// the blocks are archived, or 0.
	FetchArchivedHeight(ctx context.Context) uint64
	// VerifyFinalization checks that certificate finalizes block.
	VerifyFinalization(block *protocol.Block, certificate []byte) error
}

// ExportRecords returns a prefix of requested for a peer. It ends with the record
// that reaches byteLimit, or before one that is missing or damaged.
func (s *Store) ExportRecords(requested RecordRange, byteLimit int) (records [][]byte) {
	head, _ := s.extendTree(s.GetSize()) // A stopped store exports what it has hashed.
	var read func(offset uint64) ([]byte, error)
	switch first, level := requested.First, int(requested.Table); {
	case requested.Table == TableBlocks && first <= s.GetHeight():
		cursor := s.blocks.table.NewCursor()
		defer cursor.Close()
		requested.Count = min(requested.Count, first)
		read = func(offset uint64) ([]byte, error) {
			record, err := cursor.Read(first - offset)
			return record, s.checkBlockRead(first-offset, err)
		}
	case requested.Table == TableAttachments:
		read = func(offset uint64) ([]byte, error) { return s.exportAttachment(first + offset) }
	case requested.Table < TableAttachments && first < countRecords(head.size, level):
		cursor := head.tables[level].NewCursor()
		defer cursor.Close()
		requested.Count = min(requested.Count, countRecords(head.size, level)-first)
		read = func(offset uint64) ([]byte, error) {
			record, err := head.readRecord(cursor, level, first+offset)
			return record, s.checkLogRead((first+offset)<<(fanOutBits*(level+1)), err)
		}
	default:
		return nil
	}
	for offset := uint64(0); offset < requested.Count && byteLimit > 0; offset++ {
		record, err := read(offset)
		if err != nil {
			break
		}
		records, byteLimit = append(records, record), byteLimit-len(record)
	}
	return records
}
