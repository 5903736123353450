package receipt

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
)

// VerifyBatch returns what Verify returns for each receipt. It is faster for
// receipts of neighbouring entries and of frequent keys.
func (v *Verifier) VerifyBatch(receipts []*Receipt) []error {
	errs := verifyOwnSignatures(receipts)
	var previous verifiedPath
	for i, r := range receipts {
		checkpoint, err := v.VerifyCheckpoint(r.Proof.Checkpoint)
		if err == nil {
			err = previous.verifyInclusion(checkpoint.Checkpoint, HashLeaf(r.Entry), r.Proof)
		}
		errs[i] = cmp.Or(err, errs[i], r.checkReplaced(v.Verify))
	}
	return errs
}

// VerifySignatures is VerifyBatch without the proofs. It detects damage, but not
// forgery, since only the proof authenticates the entry's public key.
func VerifySignatures(receipts []*Receipt) []error {
	errs := verifyOwnSignatures(receipts)
	verifyReplaced := func(replaced *Receipt) error { return verifyOwnSignatures([]*Receipt{replaced})[0] }
	for i, r := range receipts {
		errs[i] = cmp.Or(errs[i], r.checkReplaced(verifyReplaced))
	}
	return errs
}

// verifyOwnSignatures ignores Receipt.Replaced.
func verifyOwnSignatures(receipts []*Receipt) []error {
	errs := make([]error, len(receipts))
	batch := make([]curve.SignedMessage, len(receipts))
	for i, r := range receipts {
		batch[i].Message, batch[i].Signature = r.Message, r.Signature
		batch[i].PublicKey, errs[i] = r.checkEntry()
	}
	for i, isValid := range curve.VerifySignatures(batch) {
		if !isValid {
			errs[i] = cmp.Or(errs[i], errInvalidSignature)
		}
	}
	return errs
}

// verifiedPath is the last valid inclusion proof. The next one needs hashing only
// up to the level at which the two paths are siblings.
type verifiedPath struct {
	checkpoint Checkpoint
	proof      Proof
	// nodes[level] is the ancestor of the leaf, up to the tree's right border.
	nodes [maxProofHashes + 1][32]byte
}

// verifyInclusion returns what checkpoint.VerifyInclusion returns.
func (p *verifiedPath) verifyInclusion(checkpoint Checkpoint, leafHash [32]byte, proof Proof) error {
	innerLength := bits.Len64(proof.Index ^ (checkpoint.Size - 1))
	if level := bits.Len64(proof.Index^p.proof.Index) - 1; checkpoint == p.checkpoint && proof.Index < checkpoint.Size &&
		0 <= level && level < innerLength-1 && len(proof.Hashes) == len(p.proof.Hashes) &&
		proof.Hashes[level] == p.nodes[level] && slices.Equal(proof.Hashes[level+1:], p.proof.Hashes[level+1:]) {
		p.hashNodes(leafHash, proof, level)
		if p.nodes[level] == p.proof.Hashes[level] {
			p.proof = proof
			return nil
		}
	}
	p.checkpoint = Checkpoint{}
	if err := checkpoint.VerifyInclusion(proof.Index, leafHash, proof.Hashes); err != nil {
		return err
	}
	p.checkpoint, p.proof = checkpoint, proof
	p.hashNodes(leafHash, proof, innerLength)
	return nil
}

// hashNodes sets p.nodes up to and including topLevel.
func (p *verifiedPath) hashNodes(leafHash [32]byte, proof Proof, topLevel int) {
	p.nodes[0] = leafHash
	for level, sibling := range proof.Hashes[:topLevel] {
		if proof.Index>>level&1 == 1 {
			p.nodes[level+1] = HashChildren(sibling, p.nodes[level])
		} else {
			p.nodes[level+1] = HashChildren(p.nodes[level], sibling)
		}
	}
}
