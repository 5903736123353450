package approval

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/internal/tlog/treehash"
)

// MaxApprovers bounds the list that CountApprovers takes.
const MaxApprovers = 16

var errMalformedSection = errors.New("the envelope's approvals are malformed")

// Evidence says who has signed each request of an envelope. It is safe for concurrent use, and the cost of
// a question does not depend on the number of signatures. A nil Evidence has no approvals.
type Evidence struct {
	// batchesByPosition is nil if the section is malformed.
	batchesByPosition [][]*checkedBatch
	// signatures are in the order of the section, which numbers the members of each signatureSet.
	signatures []*signature
	byApprover map[PublicKey]*signatureSet
	// valid has the signatures that verify, and whose batch's proof does.
	valid signatureSet
	// usable caches the result of selectUsable, since all requests of an envelope have one block time.
	usable atomic.Pointer[usableSignatures]
}

type usableSignatures struct {
	timestampMS uint64
	members     signatureSet
}

type checkedBatch struct {
	treeHead
	signatures []signature
	runs       []run
	proof      []byte
	members    signatureSet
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
	evidence := &Evidence{batchesByPosition: batchesByPosition, byApprover: map[PublicKey]*signatureSet{}}
	var signed []curve.SignedMessage
	var signedNumbers []int
	for _, batch := range batches {
		for i := range batch.signatures {
			signature, number := &batch.signatures[i], len(evidence.signatures)
			evidence.signatures = append(evidence.signatures, signature)
			batch.members.addNumber(number)
			if evidence.byApprover[signature.approver] == nil {
				evidence.byApprover[signature.approver] = new(signatureSet)
			}
			evidence.byApprover[signature.approver].addNumber(number)
			if isApprover(signature.approver) {
				input := buildSigningInput(clusterID, signature.expiryMS, batch.treeHead)
				signed, signedNumbers = append(signed, curve.SignedMessage{PublicKey: signature.approver, Message: input, Signature: signature.value[:]}), append(signedNumbers, number)
			}
		}
	}
	for i, isValid := range curve.VerifySignatures(signed) {
		if isValid {
			evidence.valid.addNumber(signedNumbers[i])
		}
	}
	for _, batch := range batches {
		if evidence.valid.intersectWith(batch.members) != (signatureSet{}) && !batch.verifyProof(leaves) {
			evidence.valid = evidence.valid.subtractSet(batch.members)
		}
	}
	return evidence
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

// selectCovering returns the signatures that claim to cover the request at position.
func (e *Evidence) selectCovering(position int) (covering signatureSet) {
	if e != nil && e.batchesByPosition != nil {
		for _, batch := range e.batchesByPosition[position] {
			covering = covering.uniteWith(batch.members)
		}
	}
	return covering
}

// selectUsable returns the valid signatures that count in a block with the given time.
func (e *Evidence) selectUsable(timestampMS uint64) signatureSet {
	if cached := e.usable.Load(); cached != nil && cached.timestampMS == timestampMS {
		return cached.members
	}
	var current signatureSet
	for number, signature := range e.signatures {
		if signature.isCurrent(timestampMS) {
			current.addNumber(number)
		}
	}
	usable := &usableSignatures{timestampMS, e.valid.intersectWith(current)}
	e.usable.Store(usable)
	return usable.members
}

// CountApprovers returns how many of approvers, which are distinct and at most MaxApprovers, have
// approved the request at position for a block with the given time. It allocates only when that time changes.
func (e *Evidence) CountApprovers(position int, approvers []PublicKey, timestampMS uint64) (count int) {
	covering := e.selectCovering(position)
	if covering == (signatureSet{}) {
		return 0
	}
	usable := covering.intersectWith(e.selectUsable(timestampMS))
	for _, approver := range approvers {
		if own := e.byApprover[approver]; own != nil && own.intersectWith(usable) != (signatureSet{}) {
			count++
		}
	}
	return count
}

// FindDefect says why CountApprovers ignores an approval of the request, and returns nil if it
// ignores none. It prefers an approval that claims to be of one of approvers.
func (e *Evidence) FindDefect(position int, approvers []PublicKey, timestampMS uint64) error {
	if e != nil && e.batchesByPosition == nil {
		return errMalformedSection
	}
	covering := e.selectCovering(position)
	if covering == (signatureSet{}) {
		return nil
	}
	var listed signatureSet
	for _, approver := range approvers {
		if own := e.byApprover[approver]; own != nil {
			listed = listed.uniteWith(*own)
		}
	}
	if number, isFound := covering.intersectWith(listed).subtractSet(e.selectUsable(timestampMS)).findLowest(); isFound {
		if !e.valid.containsNumber(number) {
			return e.signatures[number].describeMismatch()
		}
		return e.signatures[number].checkTime(timestampMS)
	}
	if number, isFound := covering.subtractSet(listed).findLowest(); isFound {
		return fmt.Errorf("%s is not one of the approvers", e.signatures[number].approver)
	}
	return nil
}
