package governance

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

const maxFragmentSize = math.MaxUint16 - receipt.EntryHeaderSize

func newEntry(entryType byte, timestampMS uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryType}, timestampMS)
}

// MarshalGenesisEntry returns entry 0 of the cluster's log.
func MarshalGenesisEntry(genesis *protocol.Genesis, timestampMS uint64) []byte {
	return append(newEntry(receipt.TypeGenesis, timestampMS), genesis.MarshalIdentity()...)
}

// MarshalEntries returns the consecutive entries that publish the proposal.
func (p *ApprovedProposal) MarshalEntries(timestampMS uint64) [][]byte {
	var entries [][]byte
	for fragment := range slices.Chunk(p.Bytes, maxFragmentSize) {
		entries = append(entries, append(newEntry(receipt.TypeProposal, timestampMS), fragment...))
	}
	return append(entries, appendApprovals(newEntry(receipt.TypeApprovals, timestampMS), p.approvals))
}
