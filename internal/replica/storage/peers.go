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
	// TablePages has the pages of the snapshots. A range of it is one page, which Digest names.
	TablePages TableID = levelCount + 8
	// TableScattered has the records of all levels of the log. A range of it is the Count records that Records names.
	TableScattered TableID = levelCount + 9
)

// RecordRange is Count records from First. Blocks are in descending order,
// because each authenticates its parent. Other records are in ascending order.
type RecordRange struct {
	Table        TableID
	First, Count uint64
	// IsLocalOnly asks a peer to answer from its disk, and not from its archive.
	IsLocalOnly bool
	// IsBackground lets the fetch yield to the live traffic.
	IsBackground bool
	Digest       protocol.Digest
	Records      []RecordID
}

// ErrUnprovenRequest rejects a response without blaming its sender: its first block is not
// the parent of the stored child, but that child may be mismatched.
var ErrUnprovenRequest = errors.New("the block is not the parent of the stored child, which may be foreign")

// Peers is the store's access to the other parties, none of which it trusts.
type Peers interface {
	// Source returns an error once it has tried several peers.
	Source
	// FetchArchivedHeight returns a height up to which an honest party reports that
	// the blocks are archived, or 0.
	FetchArchivedHeight(ctx context.Context) uint64
	// VerifyFinalization checks that certificate finalizes block.
	VerifyFinalization(block *protocol.Block, certificate []byte) error
}
