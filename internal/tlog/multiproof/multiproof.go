// Package multiproof proves the inclusion of many leaves in one RFC 6962 tree.
//
// A proof is the concatenation, from left to right, of the hashes of the
// maximal subtrees that contain none of the leaves. For a contiguous range it
// has at most two hashes per tree level, whatever the range's length.
package multiproof

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/purlane/custody/internal/tlog/treehash"
	"github.com/purlane/custody/receipt"
)

const hashSize = 32

// SubtreeReader reads the hashes of a tree.
type SubtreeReader interface {
	// ReadSubtreeHash returns MTH(D[begin:end]) for a node of the RFC 6962 tree
	// of some size.
	ReadSubtreeHash(begin, end uint64) ([32]byte, error)
}

// Build returns the proof for indexes, which must be ascending and distinct, in
// the tree of the given size.
func Build(reader SubtreeReader, indexes []uint64, size uint64) ([]byte, error) {
	if err := checkIndexes(indexes, size); err != nil {
		return nil, err
	}
	return appendSubtreeProof(make([]byte, 0, 2*hashSize*bits.Len64(size)), reader, indexes, 0, size)
}

func appendSubtreeProof(proof []byte, reader SubtreeReader, indexes []uint64, begin, end uint64) ([]byte, error) {
	if uint64(len(indexes)) == end-begin {
		return proof, nil
	}
	if len(indexes) == 0 {
		hash, err := reader.ReadSubtreeHash(begin, end)
		if err != nil {
			return nil, fmt.Errorf("read hash of subtree [%d, %d): %w", begin, end, err)
		}
		return append(proof, hash[:]...), nil
	}
	middle, leftCount := splitSubtree(indexes, begin, end)
	proof, err := appendSubtreeProof(proof, reader, indexes[:leftCount], begin, middle)
	if err != nil {
		return nil, err
	}
	return appendSubtreeProof(proof, reader, indexes[leftCount:], middle, end)
}

// splitSubtree returns the start of the right child of [begin, end), which has
// at least two leaves, and the number of indexes in the left child.
func splitSubtree(indexes []uint64, begin, end uint64) (middle uint64, leftCount int) {
	middle = begin + receipt.GetSplitSize(end-begin)
	leftCount, _ = slices.BinarySearch(indexes, middle)
	return middle, leftCount
}

func checkIndexes(indexes []uint64, size uint64) error {
	if size == 0 {
		return errors.New("multiproof for a tree of size 0")
	}
	for i, index := range indexes {
		if index >= size {
			return fmt.Errorf("index %d is outside the tree of size %d", index, size)
		}
		if i > 0 && index <= indexes[i-1] {
			return fmt.Errorf("index %d follows %d, expected ascending and distinct indexes", index, indexes[i-1])
		}
	}
	return nil
}

// Tree holds the nodes of a verified proof. It is immutable.
type Tree struct {
	// nodes starts with the proven leaves, by position, and ends with the root.
	nodes    []node
	rootNode int32
	height   int
}

type node struct {
	hash            [32]byte
	parent, sibling int32
}

// Verify checks that proof places leafHashes[i] at indexes[i], for every i, in
// the tree with the given size and root.
func Verify(indexes []uint64, leafHashes [][32]byte, size uint64, proof []byte, root [32]byte) (*Tree, error) {
	if len(indexes) != len(leafHashes) {
		return nil, fmt.Errorf("multiproof has %d indexes and %d leaf hashes", len(indexes), len(leafHashes))
	}
	if err := checkIndexes(indexes, size); err != nil {
		return nil, err
	}
	height := bits.Len64(size - 1)
	if maxLength := (len(indexes)*height + 1) * hashSize; len(proof) > maxLength {
		return nil, fmt.Errorf("multiproof has %d bytes, expected at most %d", len(proof), maxLength)
	}
	evaluation := evaluator{proof: proof, nodes: make([]node, len(indexes), 2*(len(indexes)+len(proof)/hashSize))}
	evaluation.parents = make([]parentNode, 0, cap(evaluation.nodes)/2)
	for i, hash := range leafHashes {
		evaluation.nodes[i].hash = hash
	}
	rootNode, complete := evaluation.evaluateSubtree(indexes, 0, size)
	switch {
	case !complete:
		return nil, fmt.Errorf("multiproof of %d bytes is truncated", len(proof))
	case len(evaluation.proof) != 0:
		return nil, fmt.Errorf("multiproof has %d trailing bytes", len(evaluation.proof))
	}
	evaluation.hashParents()
	if evaluation.nodes[rootNode].hash != root {
		return nil, fmt.Errorf("multiproof does not match the root of the tree of size %d", size)
	}
	return &Tree{nodes: evaluation.nodes, rootNode: rootNode, height: height}, nil
}

type evaluator struct {
	nodes    []node
	proof    []byte // the hashes not yet consumed
	nextLeaf int32
	parents  []parentNode
	// parentCounts is indexed by height.
	parentCounts [65]int
}

// parentNode has positions in nodes. Its height exceeds that of both children.
type parentNode struct{ position, left, right, height int32 }

// hashParents computes the hashes of each height as one batch.
func (e *evaluator) hashParents() {
	var ends [len(e.parentCounts)]int
	for height := 1; height < len(ends); height++ {
		ends[height] = ends[height-1] + e.parentCounts[height-1]
	}
	sorted := make([]parentNode, len(e.parents))
	for _, parent := range e.parents {
		sorted[ends[parent.height]] = parent
		ends[parent.height]++
	}
	hashes := make([][32]byte, slices.Max(e.parentCounts[:]))
	for _, count := range e.parentCounts {
		if count == 0 {
			continue
		}
		treehash.HashChildren(hashes[:count], func(i int) (left, right *[32]byte) {
			return &e.nodes[sorted[i].left].hash, &e.nodes[sorted[i].right].hash
		})
		for i, parent := range sorted[:count] {
			e.nodes[parent.position].hash = hashes[i]
		}
		sorted = sorted[count:]
	}
}

// evaluateSubtree returns the position in nodes of the subtree [begin, end), or
// false if the proof is too short. It leaves the hashes of the parents to hashParents.
func (e *evaluator) evaluateSubtree(indexes []uint64, begin, end uint64) (int32, bool) {
	if len(indexes) == 0 {
		if len(e.proof) < hashSize {
			return 0, false
		}
		hash := [32]byte(e.proof)
		e.proof = e.proof[hashSize:]
		return e.addNode(hash), true
	}
	if end-begin == 1 {
		e.nextLeaf++
		return e.nextLeaf - 1, true
	}
	middle, leftCount := splitSubtree(indexes, begin, end)
	left, complete := e.evaluateSubtree(indexes[:leftCount], begin, middle)
	if !complete {
		return 0, false
	}
	right, complete := e.evaluateSubtree(indexes[leftCount:], middle, end)
	if !complete {
		return 0, false
	}
	parent, height := e.addNode([32]byte{}), bits.Len64(end-begin-1)
	e.parents = append(e.parents, parentNode{parent, left, right, int32(height)})
	e.parentCounts[height]++
	e.nodes[left].parent, e.nodes[left].sibling = parent, right
	e.nodes[right].parent, e.nodes[right].sibling = parent, left
	return parent, true
}

func (e *evaluator) addNode(hash [32]byte) int32 {
	e.nodes = append(e.nodes, node{hash: hash})
	return int32(len(e.nodes) - 1)
}

// GetInclusionProof returns the RFC 6962 inclusion proof of indexes[position],
// without hashing.
func (t *Tree) GetInclusionProof(position int) [][32]byte {
	proof := make([][32]byte, 0, t.height)
	for current := int32(position); current != t.rootNode; current = t.nodes[current].parent {
		proof = append(proof, t.nodes[t.nodes[current].sibling].hash)
	}
	return proof
}
