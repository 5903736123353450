package approval

import (
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The section of an envelope is a sequence of batches. A batch has all that the envelope says about one tree:
//
//	the tree's size (4) and root (32);
//	the signatures (2 + n), each approver (32), expiry_ms (8) and signature (64);
//	the runs (2 + n), each first position (2), length (2) and first leaf index (4), by ascending position;
//	the multiproof (3 + n) of those leaves.
//
// A run says that consecutive requests of the envelope are consecutive leaves. Two requests with the same message can
// be the same leaf. So the payouts of a file, sent in their order, need one run and at most two hashes for each level of the tree.
const (
	// MaxSectionSignatures bounds the signatures that a replica checks for one envelope.
	MaxSectionSignatures = 256

	batchHeaderSize = 4 + 32 + 2 + 2 + 3
	signatureSize   = 32 + 8 + 64
	runSize         = 2 + 2 + 4
)

type run struct {
	position, length uint16
	leafIndex        uint32
}

// SectionBuilder collects the approvals of one envelope's requests. Its zero value is empty.
type SectionBuilder struct {
	batches        []*batchBuilder
	batchByHead    map[treeHead]*batchBuilder
	signatureCount int
	sizeBound      int
}

type batchBuilder struct {
	treeHead
	signatures []signature
	runs       []run
	leaves     provenLeaves
}

// AddRequest adds those of approvals, at most MaxPerRequest, that cover message. Positions must ascend from call to call.
func (b *SectionBuilder) AddRequest(position int, message []byte, approvals []*Approval) {
	if len(approvals) == 0 {
		return
	}
	leaf := HashMessage(message)
	for _, approval := range approvals {
		index, isCovered := approval.tree.findLeaf(leaf)
		if !isCovered {
			continue
		}
		batch := b.getBatch(approval.tree.treeHead)
		// Beyond the limit the section is not encoded, so its cost need not grow.
		if b.signatureCount <= MaxSectionSignatures && !slices.Contains(batch.signatures, approval.signature) {
			batch.signatures = append(batch.signatures, approval.signature)
			b.signatureCount++
			b.sizeBound += signatureSize
		}
		if batch.addLeaf(uint16(position), provenLeaf{index, approval.tree}) {
			b.sizeBound += runSize + 32*bits.Len32(batch.size-1)
		}
	}
}

func (b *SectionBuilder) getBatch(head treeHead) *batchBuilder {
	batch := b.batchByHead[head]
	if batch == nil {
		if b.batchByHead == nil {
			b.batchByHead = make(map[treeHead]*batchBuilder)
		}
		batch = &batchBuilder{treeHead: head}
		b.batches, b.batchByHead[head] = append(b.batches, batch), batch
		b.sizeBound += batchHeaderSize
	}
	return batch
}

// addLeaf returns false if the batch already has position.
func (b *batchBuilder) addLeaf(position uint16, leaf provenLeaf) bool {
	last := new(run)
	if len(b.runs) > 0 {
		last = &b.runs[len(b.runs)-1]
	}
	switch {
	case position < last.position+last.length:
		return false
	case last.length > 0 && position == last.position+last.length && leaf.index == last.leafIndex+uint32(last.length):
		last.length++
	default:
		b.runs = append(b.runs, run{position, 1, leaf.index})
	}
	b.leaves = append(b.leaves, leaf)
	return true
}

// FitsWithin reports whether the section, and that of any subset of its requests, is within
// MaxSectionSignatures and has at most maxSize bytes.
func (b *SectionBuilder) FitsWithin(maxSize int) bool {
	return b.signatureCount <= MaxSectionSignatures && b.sizeBound <= maxSize
}

// Encode returns the section, which is empty if no request is covered. It must fit an envelope.
func (b *SectionBuilder) Encode() []byte {
	var section cryptobyte.Builder
	for _, batch := range b.batches {
		section.AddUint32(batch.size)
		section.AddBytes(batch.root[:])
		section.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
			for i := range batch.signatures {
				list.AddBytes(batch.signatures[i].approver[:])
				list.AddUint64(batch.signatures[i].expiryMS)
				list.AddBytes(batch.signatures[i].value[:])
			}
		})
		section.AddUint16LengthPrefixed(func(list *cryptobyte.Builder) {
			for _, run := range batch.runs {
				list.AddUint16(run.position)
				list.AddUint16(run.length)
				list.AddUint32(run.leafIndex)
			}
		})
		section.AddUint24LengthPrefixed(func(proof *cryptobyte.Builder) { proof.AddBytes(buildProof(batch.leaves)) })
	}
	return section.BytesOrPanic()
}
