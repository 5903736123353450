package approval

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// maxRehashedLeaves is the size of the largest subtree whose hash a Tree does not store.
const maxRehashedLeaves = 8

// Tree is the RFC 6962 tree of a batch of payout messages, or the part of it that proves some of them. It is immutable.
type Tree struct {
	treeHead
	// leaves has the hashes of the known leaves, whose ascending indexes are in indexes.
	indexes []uint32
	leaves  [][32]byte
	// subtrees has the hashes of the maximal subtrees without a known leaf, and of all large ones with one.
	subtrees map[span][32]byte
	// searchKeys is sorted. Each has the first bits of a leaf's hash, and then its position in leaves.
	searchKeys []uint64
}

// span is the subtree with the leaves from begin to before end.
type span struct{ begin, end uint32 }

func (s span) splitChildren() (left, right span) {
	middle := s.begin + uint32(receipt.GetSplitSize(uint64(s.end-s.begin)))
	return span{s.begin, middle}, span{middle, s.end}
}

// HashMessage returns the leaf of a payout message.
func HashMessage(message []byte) [32]byte { return receipt.HashLeaf(message) }

// NewTree returns the tree of leaves, which it keeps. Proofs are shortest if the payouts are sent in that order.
func NewTree(leaves [][32]byte) (*Tree, error) {
	if len(leaves) < 1 || len(leaves) > MaxPayouts {
		return nil, fmt.Errorf("an approval has %d payouts, expected 1 to %d", len(leaves), MaxPayouts)
	}
	indexes := make([]uint32, len(leaves))
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	return newPrunedTree(uint32(len(leaves)), indexes, leaves, nil)
}

// newPrunedTree takes ascending indexes below size, their leaves and their multiproof.
func newPrunedTree(size uint32, indexes []uint32, leaves [][32]byte, proof []byte) (*Tree, error) {
	tree := &Tree{indexes: indexes, leaves: leaves, subtrees: make(map[span][32]byte), searchKeys: make([]uint64, len(leaves))}
	reader := treeReader{tree: tree, proof: proof}
	tree.size, tree.root = size, reader.readSubtree(span{0, size})
	if reader.isTruncated || len(reader.proof) > 0 {
		return nil, fmt.Errorf("proof has %d bytes, which is not the size that the ranges of leaves need", len(proof))
	}
	for position := range leaves {
		tree.searchKeys[position] = getSearchPrefix(leaves[position]) | uint64(position)
	}
	slices.Sort(tree.searchKeys)
	return tree, nil
}

// treeReader consumes the leaves of tree and their multiproof from left to right.
type treeReader struct {
	tree         *Tree
	nextPosition int
	proof        []byte
	isTruncated  bool
}

func (r *treeReader) readSubtree(subtree span) (hash [32]byte) {
	switch {
	case r.isTruncated:
	case r.nextPosition == len(r.tree.indexes) || r.tree.indexes[r.nextPosition] >= subtree.end:
		r.isTruncated = len(r.proof) < len(hash)
		r.proof = r.proof[copy(hash[:], r.proof):]
		r.tree.subtrees[subtree] = hash
	case subtree.end-subtree.begin == 1:
		hash = r.tree.leaves[r.nextPosition]
		r.nextPosition++
	default:
		left, right := subtree.splitChildren()
		hash = receipt.HashChildren(r.readSubtree(left), r.readSubtree(right))
		if subtree.end-subtree.begin > maxRehashedLeaves {
			r.tree.subtrees[subtree] = hash
		}
	}
	return hash
}

// GetSize returns the number of approved payouts, known or not.
func (t *Tree) GetSize() int { return int(t.size) }

// CountKnownLeaves returns the number of payouts that t can prove.
func (t *Tree) CountKnownLeaves() int { return len(t.leaves) }

// GetRoot returns the hash that identifies the batch.
func (t *Tree) GetRoot() [32]byte { return t.root }

func getSearchPrefix(leaf [32]byte) uint64 {
	return binary.BigEndian.Uint64(leaf[:]) &^ (MaxPayouts - 1)
}

// findLeaf returns the lowest known index that has leaf.
func (t *Tree) findLeaf(leaf [32]byte) (index uint32, isFound bool) {
	prefix := getSearchPrefix(leaf)
	first, _ := slices.BinarySearch(t.searchKeys, prefix)
	for _, key := range t.searchKeys[first:] {
		position := key ^ prefix
		if position >= MaxPayouts {
			break
		}
		if t.leaves[position] == leaf {
			return t.indexes[position], true
		}
	}
	return 0, false
}

// computeSubtreeHash succeeds for each subtree whose parent has a known leaf.
func (t *Tree) computeSubtreeHash(subtree span) (hash [32]byte, isKnown bool) {
	if hash, isKnown = t.subtrees[subtree]; isKnown {
		return hash, true
	}
	position, _ := slices.BinarySearch(t.indexes, subtree.begin)
	switch {
	case position == len(t.indexes) || t.indexes[position] >= subtree.end:
		return hash, false
	case subtree.end-subtree.begin == 1:
		return t.leaves[position], true
	}
	left, right := subtree.splitChildren()
	leftHash, _ := t.computeSubtreeHash(left)
	rightHash, _ := t.computeSubtreeHash(right)
	return receipt.HashChildren(leftHash, rightHash), true
}

// provenLeaf is a known leaf of tree.
type provenLeaf struct {
	index uint32
	tree  *Tree
}

// provenLeaves belong to trees with one head, which can know different parts of it. They are sorted by index.
type provenLeaves []provenLeaf

// ReadSubtreeHash implements multiproof.SubtreeReader. The subtree's sibling has one of the two nearest leaves.
func (p provenLeaves) ReadSubtreeHash(begin, end uint64) ([32]byte, error) {
	next, _ := slices.BinarySearchFunc(p, uint32(begin), func(leaf provenLeaf, index uint32) int { return cmp.Compare(leaf.index, index) })
	for _, neighbor := range p[max(next-1, 0):min(next+1, len(p))] {
		if hash, isKnown := neighbor.tree.computeSubtreeHash(span{uint32(begin), uint32(end)}); isKnown {
			return hash, nil
		}
	}
	return [32]byte{}, errors.New("no tree has that subtree")
}

// buildProof returns the multiproof of leaves, which it sorts. They may repeat an index.
func buildProof(leaves provenLeaves) []byte {
	slices.SortFunc(leaves, func(a, b provenLeaf) int { return cmp.Compare(a.index, b.index) })
	indexes := make([]uint64, len(leaves))
	for i, leaf := range leaves {
		indexes[i] = uint64(leaf.index)
	}
	proof, err := multiproof.Build(leaves, slices.Compact(indexes), uint64(leaves[0].tree.size))
	if err != nil {
		panic(fmt.Sprintf("approval: %d known leaves of a tree of size %d have no proof: %v", len(leaves), leaves[0].tree.size, err))
	}
	return proof
}

func (t *Tree) proveIndexes(indexes []uint32) []byte {
	if len(indexes) == int(t.size) {
		return nil
	}
	leaves := make(provenLeaves, len(indexes))
	for i, index := range indexes {
		leaves[i] = provenLeaf{index, t}
	}
	return buildProof(leaves)
}

// pruneTo returns nil if t knows none of messages.
func (t *Tree) pruneTo(messages [][]byte) *Tree {
	var indexes []uint32
	for _, message := range messages {
		if index, isFound := t.findLeaf(HashMessage(message)); isFound {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	leaves := make([][32]byte, len(indexes))
	for i, index := range indexes {
		leaves[i], _ = t.computeSubtreeHash(span{index, index + 1})
	}
	pruned, err := newPrunedTree(t.size, indexes, leaves, t.proveIndexes(indexes))
	if err != nil {
		panic(fmt.Sprintf("approval: the proof of %d leaves of a tree of size %d is invalid: %v", len(indexes), t.size, err))
	}
	return pruned
}
