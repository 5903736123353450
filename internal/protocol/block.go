package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// Limits of one block.
const (
	MaxBlockEnvelopes = 1024
	// MaxBlockBytesPerOrigin bounds the total size of one party's envelopes.
	MaxBlockBytesPerOrigin = 4 << 20
)

// PipelineDepth is the number of slots above its highest certificate in which a
// party may propose or notarize. Recovery is safe only if no party, in any earlier
// run, has used a larger value.
const PipelineDepth = 16

// The versions of a block. The state machine applies a block by the rules of the
// highest version that the finalized chain has reached.
const (
	BlockVersion1 = 1
	// BlockVersion2 binds a payout message to its request, and limits the key count.
	BlockVersion2 = 2
	// BlockVersion3 adds voids, replacements and stricter changes of membership. The
	// first finalized block that has it logs an entry of receipt.TypeRules.
	BlockVersion3 = 3
	// BlockVersion4 gives a proposal a precondition. It logs such an entry too.
	BlockVersion4 = 4
	// BlockVersion5 treats the spellings of a UUID as one request ID, and requires a
	// replacement to follow its first payout. Five operators activate it.
	BlockVersion5 = 5
	// BlockVersion6 finds every spelling of an earlier UUID too, and restricts who may replace
	// a payout. docs/reference/governance.md lists all its rules. Five operators activate it.
	BlockVersion6 = 6
	// MinProposedBlockVersion is the lowest version that a party proposes or notarizes.
	// Blocks of earlier versions are still parsed, finalized and applied.
	MinProposedBlockVersion = BlockVersion4
	// MaxBlockVersion is the highest version whose rules this program knows.
	MaxBlockVersion = BlockVersion6
)

// DecodeRulesVersion returns the block version in an optional field of a message or a
// report. A program that omits the field has the rules of BlockVersion4.
func DecodeRulesVersion(field uint32) uint8 {
	return uint8(min(max(field, BlockVersion4), math.MaxUint8))
}

// UnknownRulesError means that this program is too old for the rules of BlockVersion.
// Its text continues a sentence, such as "the log starts".
type UnknownRulesError struct{ BlockVersion uint8 }

func (e *UnknownRulesError) Error() string {
	return fmt.Sprintf("the rules of block version %d, but this program knows only those up to %d; upgrade it", e.BlockVersion, MaxBlockVersion)
}

const (
	blockHeaderSize = 1 + 3*8 + 32 + 8
	envelopeRefSize = 32 + 1 + 4
)

// EnvelopeRef identifies an envelope in a block.
type EnvelopeRef struct {
	Digest Digest
	// Origin is the party that the leader received the envelope from.
	Origin PartyID
	Size   uint32
}

// Block is the unit of consensus. It is immutable once encoded. The chain
// starts from the zero Block, at height 0 and view 0, which is never stored.
type Block struct {
	Version     uint8
	Height      uint64
	View        uint64
	ParentView  uint64
	Parent      Digest
	TimestampMS uint64
	Envelopes   []EnvelopeRef
}

// Marshal returns the canonical encoding: the fields in their order, with
// digest (32), origin (1) and size (4) for each envelope.
func (b *Block) Marshal() []byte {
	data := make([]byte, 0, blockHeaderSize+len(b.Envelopes)*envelopeRefSize)
	data = append(data, b.Version)
	data = binary.BigEndian.AppendUint64(data, b.Height)
	data = binary.BigEndian.AppendUint64(data, b.View)
	data = binary.BigEndian.AppendUint64(data, b.ParentView)
	data = append(data, b.Parent[:]...)
	data = binary.BigEndian.AppendUint64(data, b.TimestampMS)
	for _, ref := range b.Envelopes {
		data = append(append(data, ref.Digest[:]...), byte(ref.Origin))
		data = binary.BigEndian.AppendUint32(data, ref.Size)
	}
	return data
}

// ComputeDigest returns the SHA-256 hash of the canonical encoding.
func (b *Block) ComputeDigest() Digest { return sha256.Sum256(b.Marshal()) }

// ParseBlock decodes a block and checks the limits that need no other data.
func ParseBlock(data []byte) (*Block, error) {
	input := cryptobyte.String(data)
	block := new(Block)
	if !input.ReadUint8(&block.Version) || !input.ReadUint64(&block.Height) || !input.ReadUint64(&block.View) ||
		!input.ReadUint64(&block.ParentView) || !input.CopyBytes(block.Parent[:]) || !input.ReadUint64(&block.TimestampMS) {
		return nil, errors.New("block header is truncated")
	}
	if block.Version > MaxBlockVersion {
		return nil, fmt.Errorf("block %d has %w", block.Height, &UnknownRulesError{block.Version})
	}
	if block.Version < BlockVersion1 {
		return nil, fmt.Errorf("block has version %d, expected %d to %d", block.Version, BlockVersion1, MaxBlockVersion)
	}
	var bytesByOrigin [PartyCount + 1]uint64
	for !input.Empty() {
		if len(block.Envelopes) == MaxBlockEnvelopes {
			return nil, fmt.Errorf("block has more than %d envelopes", MaxBlockEnvelopes)
		}
		var ref EnvelopeRef
		if !input.CopyBytes(ref.Digest[:]) || !input.ReadUint8((*uint8)(&ref.Origin)) || !input.ReadUint32(&ref.Size) {
			return nil, fmt.Errorf("envelope reference %d is truncated", len(block.Envelopes))
		}
		if !ref.Origin.IsValid() || ref.Size > MaxEnvelopeSize {
			return nil, fmt.Errorf("envelope reference %d has invalid origin %d or size %d", len(block.Envelopes), ref.Origin, ref.Size)
		}
		bytesByOrigin[ref.Origin] += uint64(ref.Size)
		if bytesByOrigin[ref.Origin] > MaxBlockBytesPerOrigin {
			return nil, fmt.Errorf("block has more than %d envelope bytes from %s", MaxBlockBytesPerOrigin, ref.Origin)
		}
		block.Envelopes = append(block.Envelopes, ref)
	}
	return block, nil
}

// FinalizedBlock is a block of the finalized chain.
type FinalizedBlock struct {
	Block *Block
	// Certificate is the block's encoded finalization. It is nil for a block
	// that is known to be final only as the ancestor of a later one.
	Certificate []byte
}

// Verdict is the result of checking a proposed block.
type Verdict uint8

// The verdicts on a proposed block.
const (
	// BlockValid means that the replica holds all of the block's envelopes durably.
	BlockValid Verdict = iota + 1
	// BlockInvalid means that no honest leader would have proposed the block.
	BlockInvalid
	// BlockPending means that the replica is still fetching envelopes.
	BlockPending
	// BlockSpooling means that the replica holds all envelopes, and waits only for its spool's fsync.
	BlockSpooling
)
