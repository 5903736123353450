package multiproof

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"github.com/purlane/custody/receipt"
)

// leafList is a SubtreeReader over leaf hashes.
type leafList [][32]byte

func (l leafList) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	return receipt.HashTree(l[begin:end]), nil
}

func (l leafList) selectHashes(indexes []uint64) (hashes [][32]byte) {
	for _, index := range indexes {
		hashes = append(hashes, l[index])
	}
	return hashes
}

func createTree(size int) (leafList, *testonly.Tree) {
	var leaves leafList
	reference := testonly.New(rfc6962.DefaultHasher)
	for i := range size {
		data := []byte{byte(i), byte(i >> 8)}
		leaves = append(leaves, receipt.HashLeaf(data))
		reference.AppendData(data)
	}
	return leaves, reference
}

func checkSubset(t *testing.T, leaves leafList, reference *testonly.Tree, indexes []uint64, size uint64) []byte {
	t.Helper()
	root, hashes := [32]byte(reference.HashAt(size)), leaves.selectHashes(indexes)
	proof, err := Build(leaves, indexes, size)
	if err != nil {
		t.Fatal(err)
	}
	tree, err := Verify(indexes, hashes, size, proof, root)
	if err != nil {
		t.Fatalf("indexes %v, size %d: %v", indexes, size, err)
	}
	for position, index := range indexes {
		expected, err := reference.InclusionProof(index, size)
		if err != nil || !slices.EqualFunc(tree.GetInclusionProof(position), expected, func(a [32]byte, b []byte) bool { return bytes.Equal(a[:], b) }) {
			t.Fatalf("indexes %v, size %d: the inclusion proof of %d differs from the reference (error %v)", indexes, size, index, err)
		}
		hashes[position][0] ^= 1
		if _, err := Verify(indexes, hashes, size, proof, root); err == nil {
			t.Fatalf("indexes %v, size %d: accepted an altered leaf %d", indexes, size, index)
		}
		hashes[position][0] ^= 1
	}
	altered := [][]byte{append(bytes.Clone(proof), 0), append(bytes.Clone(proof), root[:]...)}
	for offset := 0; offset < len(proof); offset += hashSize {
		changed := bytes.Clone(proof)
		changed[offset] ^= 1
		altered = append(altered, changed, proof[:offset])
	}
	for _, candidate := range altered {
		if _, err := Verify(indexes, hashes, size, candidate, root); err == nil {
			t.Fatalf("indexes %v, size %d: accepted an altered proof", indexes, size)
		}
	}
	return proof
}

func listIndexes(mask uint64) (indexes []uint64) {
	for index := range uint64(64) {
		if mask>>index&1 == 1 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestEverySubsetOfSmallTrees(t *testing.T) {
	leaves, reference := createTree(10)
	for size := uint64(1); size <= 10; size++ {
		for mask := range uint64(1) << size {
			checkSubset(t, leaves, reference, listIndexes(mask), size)
		}
	}
}

func TestRangeProofHasTwoHashesPerLevelAtMost(t *testing.T) {
	leaves, reference := createTree(1024)
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		size := 1 + random.Uint64N(1024)
		var indexes []uint64
		for index := random.Uint64N(size); index < size && len(indexes) < 100; index++ {
			indexes = append(indexes, index)
		}
		if proof := checkSubset(t, leaves, reference, indexes, size); len(proof) > 2*10*hashSize {
			t.Fatalf("indexes %v, size %d: proof has %d hashes", indexes, size, len(proof)/hashSize)
		}
	}
}

func TestInvalidIndexesAreRejected(t *testing.T) {
	leaves, _ := createTree(3)
	root := receipt.HashTree(leaves[:2])
	for _, indexes := range [][]uint64{{0, 0}, {1, 0}, {0, 2}, {0, 1, 1}} {
		_, buildErr := Build(leaves, indexes, 2)
		if _, err := Verify(indexes, leaves[:len(indexes)], 2, nil, root); err == nil || buildErr == nil {
			t.Errorf("indexes %v: got errors %v and %v, expected two", indexes, buildErr, err)
		}
	}
	if _, err := Verify([]uint64{0, 1}, leaves, 2, nil, root); err == nil {
		t.Error("accepted a leaf hash without an index")
	}
}

func FuzzVerify(f *testing.F) {
	leaves, _ := createTree(64)
	seed, err := Build(leaves, listIndexes(0b1101), 50)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(uint64(0b1101), uint8(50), seed)
	f.Fuzz(func(t *testing.T, mask uint64, sizeByte uint8, proof []byte) {
		indexes, size := listIndexes(mask), uint64(sizeByte%65)
		if _, err := Verify(indexes, leaves.selectHashes(indexes), size, proof, receipt.HashTree(leaves[:size])); err != nil {
			return
		}
		if expected, err := Build(leaves, indexes, size); err != nil || !bytes.Equal(proof, expected) {
			t.Fatalf("accepted proof %x, expected %x (error %v)", proof, expected, err)
		}
	})
}
