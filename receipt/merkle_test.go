package receipt_test

import (
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/purlane/custody/receipt"
)

func convertHashes(t *testing.T, hashes [][]byte, err error) (converted [][32]byte) {
	if err != nil {
		t.Fatal(err)
	}
	for _, hash := range hashes {
		converted = append(converted, [32]byte(hash))
	}
	return converted
}

// listAlteredProofs returns proof with one hash added, removed or changed.
func listAlteredProofs(proof [][32]byte) [][][32]byte {
	altered := [][][32]byte{append(slices.Clone(proof), [32]byte{})}
	for i := range proof {
		changed := slices.Clone(proof)
		changed[i][0] ^= 1
		altered = append(altered, changed, slices.Delete(slices.Clone(proof), i, i+1))
	}
	return altered
}

func TestProofsAgreeWithReferenceTree(t *testing.T) {
	tree := testonly.New(rfc6962.DefaultHasher)
	getHead := func(size uint64) receipt.Checkpoint {
		return receipt.Checkpoint{Size: size, Root: [32]byte(tree.HashAt(size))}
	}
	var leafHashes [][32]byte
	for size := range uint64(70) {
		head, falseHead := getHead(size), receipt.Checkpoint{Size: size}
		if receipt.HashTree(leafHashes) != head.Root {
			t.Fatalf("size %d: HashTree differs from the reference", size)
		}
		for index := range size {
			hashes, err := tree.InclusionProof(index, size)
			proof := convertHashes(t, hashes, err)
			if err := head.VerifyInclusion(index, leafHashes[index], proof); err != nil {
				t.Fatal(err)
			}
			if head.VerifyInclusion(index^1, leafHashes[index], proof) == nil || falseHead.VerifyInclusion(index, leafHashes[index], proof) == nil {
				t.Fatalf("index %d, size %d: accepted a wrong index or root", index, size)
			}
			for _, altered := range listAlteredProofs(proof) {
				if head.VerifyInclusion(index, leafHashes[index], altered) == nil {
					t.Fatalf("index %d, size %d: accepted an altered proof", index, size)
				}
			}
		}
		for oldSize := range size + 1 {
			hashes, err := tree.ConsistencyProof(oldSize, size)
			proof, older := convertHashes(t, hashes, err), getHead(oldSize)
			if err := head.VerifyConsistency(older, proof); err != nil {
				t.Fatal(err)
			}
			if head.VerifyConsistency(receipt.Checkpoint{Size: oldSize}, proof) == nil ||
				oldSize > 0 && falseHead.VerifyConsistency(older, proof) == nil || oldSize < size && older.VerifyConsistency(head, proof) == nil {
				t.Fatalf("sizes %d and %d: accepted a wrong root or reversed sizes", oldSize, size)
			}
			for _, altered := range listAlteredProofs(proof) {
				if head.VerifyConsistency(older, altered) == nil {
					t.Fatalf("sizes %d and %d: accepted an altered proof", oldSize, size)
				}
			}
		}
		tree.AppendData([]byte{byte(size)})
		leafHashes = append(leafHashes, receipt.HashLeaf([]byte{byte(size)}))
	}
}
