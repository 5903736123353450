package governance

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/purlane/custody/internal/protocol"
)

// The types of governance entry. Each starts with type (1) and timestamp_ms (8).
const (
	// TypeGenesis is entry 0. It holds the cluster's identity.
	TypeGenesis = 3
	// TypeProposal holds a proposal, or one of its consecutive fragments.
	TypeProposal = 4
	// TypeApprovals follows a proposal's last fragment and holds its approvals.
	// The proposal takes effect at this entry.
	TypeApprovals = 5

	// lastReservedType is the end of the range of types that governance owns.
	lastReservedType = 31
)

const (
	entryHeaderSize = 9
	maxFragmentSize = math.MaxUint16 - entryHeaderSize
)

func newEntry(entryType byte, timestampMS uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryType}, timestampMS)
}

// MarshalGenesisEntry returns entry 0 of the cluster's log.
func MarshalGenesisEntry(genesis *protocol.Genesis, timestampMS uint64) []byte {
	return append(newEntry(TypeGenesis, timestampMS), genesis.MarshalIdentity()...)
}

// MarshalEntries returns the consecutive entries that publish the proposal.
func (p *ApprovedProposal) MarshalEntries(timestampMS uint64) [][]byte {
	var entries [][]byte
	for fragment := range slices.Chunk(p.Bytes, maxFragmentSize) {
		entries = append(entries, append(newEntry(TypeProposal, timestampMS), fragment...))
	}
	return append(entries, appendApprovals(newEntry(TypeApprovals, timestampMS), p.approvals))
}
