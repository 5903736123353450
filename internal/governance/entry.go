package governance

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/purlane/custody/receipt"
)

const maxFragmentSize = math.MaxUint16 - receipt.EntryHeaderSize

func newEntry(entryType byte, timestampMS uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryType}, timestampMS)
}

// MarshalEntries returns the consecutive entries that publish the proposal.
func (p *ApprovedProposal) MarshalEntries(timestampMS uint64) [][]byte {
	var entries [][]byte
	for fragment := range slices.Chunk(p.Bytes, maxFragmentSize) {
		entries = append(entries, append(newEntry(receipt.TypeProposal, timestampMS), fragment...))
	}
	return append(entries, appendApprovals(newEntry(receipt.TypeApprovals, timestampMS), p.approvals))
}
