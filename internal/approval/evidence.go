package approval

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/internal/tlog/treehash"
)

// MaxApprovers bounds the list that CountApprovers takes.
const MaxApprovers = 16

var errMalformedSection = errors.New("the envelope's approvals are malformed")

// Evidence says who has signed each request of an envelope. It is immutable.
// A nil Evidence has no approvals.
type Evidence struct {
	// batchesByPosition is nil if the section is malformed.
	batchesByPosition [][]*checkedBatch
}

type checkedBatch struct {
	treeHead
	signatures []signature
	runs       []run
	proof      []byte
	// isValid says of each signature whether it and the proof verify.
	isValid []bool
}

// VerifySection checks the proofs and signatures in the section of an envelope with these requests. It
// returns nil for an empty section. An invalid proof or signature does not affect the others.
//
// It checks only the signatures of keys that isApprover accepts, so that a submitter cannot make it decode keys or build
// their tables. The methods of the result may be asked only about such keys, and their answers then do not depend on isApprover.
func VerifySection(clusterID protocol.Digest, section []byte, requests []protocol.Request, isApprover func(PublicKey) bool) *Evidence {
	if len(section) == 0 {
		return nil
	}
	batches, batchesByPosition, err := parseSection(section, len(requests))
	if err != nil {
		return new(Evidence)
	}
	leaves := make([][32]byte, len(requests))
	treehash.HashLeaves(leaves, func(position int) []byte {
		if batchesByPosition[position] == nil {
			return nil
		}
		return requests[position].GetMessage()
	})
	var signed []curve.SignedMessage
	var results []*bool
	for _, batch := range batches {
		batch.isValid = make([]bool, len(batch.signatures))
		for i := range batch.signatures {
			if signature := &batch.signatures[i]; isApprover(signature.approver) {
				input := buildSigningInput(clusterID, signature.expiryMS, batch.treeHead)
				signed, results = append(signed, curve.SignedMessage{PublicKey: signature.approver, Message: input, Signature: signature.value[:]}), append(results, &batch.isValid[i])
			}
		}
	}
	for i, isValid := range curve.VerifySignatures(signed) {
		*results[i] = isValid
	}
	for _, batch := range batches {
		if slices.Contains(batch.isValid, true) && !batch.verifyProof(leaves) {
			clear(batch.isValid)
		}
	}
	return &Evidence{batchesByPosition}
}

func parseSection(section cryptobyte.String, requestCount int) (batches []*checkedBatch, batchesByPosition [][]*checkedBatch, err error) {
	batchesByPosition = make([][]*checkedBatch, requestCount)
	// Most requests are in one batch, and so need no allocation of their own.
	firstBatches := make([]*checkedBatch, requestCount)
	signatureCount := 0
	for !section.Empty() {
		batch := new(checkedBatch)
		isComplete := batch.readFields(&section, requestCount)
		signatureCount += len(batch.signatures)
		if !isComplete || signatureCount > MaxSectionSignatures {
			return nil, nil, errMalformedSection
		}
		batches = append(batches, batch)
		for _, run := range batch.runs {
			for position := int(run.position); position < int(run.position)+int(run.length); position++ {
				switch len(batchesByPosition[position]) {
				case 0:
					batchesByPosition[position] = firstBatches[position : position : position+1]
				case MaxPerRequest:
					return nil, nil, errMalformedSection
				}
				batchesByPosition[position] = append(batchesByPosition[position], batch)
			}
		}
	}
	return batches, batchesByPosition, nil
}

func (b *checkedBatch) readFields(input *cryptobyte.String, requestCount int) bool {
	var signatures, runs cryptobyte.String
	if !input.ReadUint32(&b.size) || !input.CopyBytes(b.root[:]) || !input.ReadUint16LengthPrefixed(&signatures) || !input.ReadUint16LengthPrefixed(&runs) ||
		!input.ReadUint24LengthPrefixed((*cryptobyte.String)(&b.proof)) || b.size > MaxPayouts || signatures.Empty() || runs.Empty() {
		return false
	}
	for !signatures.Empty() {
		var next signature
		if !signatures.CopyBytes(next.approver[:]) || !signatures.ReadUint64(&next.expiryMS) || !signatures.CopyBytes(next.value[:]) {
			return false
		}
		b.signatures = append(b.signatures, next)
	}
	for previousEnd := 0; !runs.Empty(); {
		var next run
		if !runs.ReadUint16(&next.position) || !runs.ReadUint16(&next.length) || !runs.ReadUint32(&next.leafIndex) ||
			next.length == 0 || int(next.position) < previousEnd || int(next.position)+int(next.length) > requestCount {
			return false
		}
		b.runs, previousEnd = append(b.runs, next), int(next.position)+int(next.length)
	}
	return true
}

// verifyProof reports whether each request of the runs is the leaf that its run claims. leaves is indexed by position.
func (b *checkedBatch) verifyProof(leaves [][32]byte) bool {
	var indexes []uint64
	var hashes [][32]byte
	for _, run := range slices.SortedFunc(slices.Values(b.runs), func(x, y run) int { return cmp.Compare(x.leafIndex, y.leafIndex) }) {
		for offset, leaf := range leaves[run.position:][:run.length] {
			index := uint64(run.leafIndex) + uint64(offset)
			if len(indexes) == 0 || index > indexes[len(indexes)-1] {
				indexes, hashes = append(indexes, index), append(hashes, leaf)
			} else if earlier, isFound := slices.BinarySearch(indexes, index); !isFound || hashes[earlier] != leaf {
				return false
			}
		}
	}
	_, err := multiproof.Verify(indexes, hashes, uint64(b.size), b.proof, b.root)
	return err == nil
}

func (e *Evidence) listBatches(position int) []*checkedBatch {
	if e == nil || e.batchesByPosition == nil {
		return nil
	}
	return e.batchesByPosition[position]
}

// CountApprovers returns how many of approvers, which are distinct and at most MaxApprovers, have
// approved the request at position for a block with the given time. It allocates nothing.
func (e *Evidence) CountApprovers(position int, approvers []PublicKey, timestampMS uint64) int {
	var approved uint16
	for _, batch := range e.listBatches(position) {
		for i := range batch.signatures {
			if signature := &batch.signatures[i]; batch.isValid[i] && signature.isCurrent(timestampMS) {
				if member := slices.Index(approvers, signature.approver); member >= 0 {
					approved |= 1 << member
				}
			}
		}
	}
	return bits.OnesCount16(approved)
}

// FindDefect says why CountApprovers ignores an approval of the request, and returns nil if it
// ignores none. It prefers an approval that claims to be of one of approvers.
func (e *Evidence) FindDefect(position int, approvers []PublicKey, timestampMS uint64) error {
	if e != nil && e.batchesByPosition == nil {
		return errMalformedSection
	}
	var foreign *signature
	for _, batch := range e.listBatches(position) {
		for i := range batch.signatures {
			switch signature := &batch.signatures[i]; {
			case !slices.Contains(approvers, signature.approver):
				foreign = cmp.Or(foreign, signature)
			case !batch.isValid[i]:
				return signature.describeMismatch()
			case !signature.isCurrent(timestampMS):
				return signature.checkTime(timestampMS)
			}
		}
	}
	if foreign != nil {
		return fmt.Errorf("%s is not one of the approvers", foreign.approver)
	}
	return nil
}
