package receipt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
)

// HashLeaf returns the RFC 6962 hash of a log entry.
func HashLeaf(entry []byte) [32]byte { return hashConcatenation([]byte{0}, entry) }

// HashChildren returns the RFC 6962 hash of an interior node.
func HashChildren(left, right [32]byte) [32]byte {
	input := [65]byte{0: 1}
	copy(input[1:], left[:])
	copy(input[33:], right[:])
	return sha256.Sum256(input[:])
}

// HashEmptyTree returns the RFC 6962 root of the tree of size 0.
func HashEmptyTree() [32]byte { return sha256.Sum256(nil) }

// GetSplitSize returns the size of the left subtree of a tree of at least two
// leaves: the largest power of two below size.
func GetSplitSize(size uint64) uint64 { return 1 << (bits.Len64(size-1) - 1) }

// HashTree returns the RFC 6962 root of the tree with the given leaf hashes.
func HashTree(leafHashes [][32]byte) [32]byte {
	switch len(leafHashes) {
	case 0:
		return HashEmptyTree()
	case 1:
		return leafHashes[0]
	}
	split := GetSplitSize(uint64(len(leafHashes)))
	return HashChildren(HashTree(leafHashes[:split]), HashTree(leafHashes[split:]))
}

// ComputeCommitment returns SHA-256(salt ‖ message). The commitment binds the
// message only if the caller checks that salt has SaltSize bytes.
func ComputeCommitment(salt, message []byte) [32]byte { return hashConcatenation(salt, message) }

func hashConcatenation(prefix, data []byte) (digest [32]byte) {
	hash := sha256.New()
	hash.Write(prefix)
	hash.Write(data)
	hash.Sum(digest[:0])
	return digest
}

// VerifyInclusion checks an RFC 6962 inclusion proof of leafHash at index.
func (c Checkpoint) VerifyInclusion(index uint64, leafHash [32]byte, proof [][32]byte) error {
	if index >= c.Size {
		return fmt.Errorf("index %d is outside the tree of size %d", index, c.Size)
	}
	root, _, err := evaluatePath(index, c.Size-1, leafHash, proof)
	if err == nil && root != c.Root {
		err = errRootMismatch
	}
	if err != nil {
		return fmt.Errorf("inclusion proof of index %d at size %d: %w", index, c.Size, err)
	}
	return nil
}

// VerifyConsistency checks an RFC 6962 proof that the tree of older is a prefix
// of the tree of c.
func (c Checkpoint) VerifyConsistency(older Checkpoint, proof [][32]byte) error {
	if err := verifyConsistency(older, c, proof); err != nil {
		return fmt.Errorf("consistency proof from size %d to %d: %w", older.Size, c.Size, err)
	}
	return nil
}

var errRootMismatch = errors.New("the computed root differs from the checkpoint's root")

func verifyConsistency(older, newer Checkpoint, proof [][32]byte) error {
	switch {
	case older.Size > newer.Size:
		return errors.New("the old size exceeds the new size")
	case older.Size == 0 || older.Size == newer.Size:
		if len(proof) != 0 {
			return fmt.Errorf("found %d hashes, expected 0", len(proof))
		}
		if older.Size == 0 && older.Root != HashEmptyTree() || older.Size == newer.Size && older.Root != newer.Root {
			return errRootMismatch
		}
		return nil
	}
	// The path starts at the last perfect subtree of the old tree. The proof
	// omits that subtree's hash if it is the old root.
	level := bits.TrailingZeros64(older.Size)
	start := older.Root
	if older.Size != 1<<level {
		if len(proof) == 0 {
			return errors.New("found 0 hashes, expected at least 1")
		}
		start, proof = proof[0], proof[1:]
	}
	newRoot, leftSiblings, err := evaluatePath((older.Size-1)>>level, (newer.Size-1)>>level, start, proof)
	if err != nil {
		return err
	}
	oldRoot := start
	for i, sibling := range proof {
		if leftSiblings>>i&1 == 1 {
			oldRoot = HashChildren(sibling, oldRoot)
		}
	}
	if oldRoot != older.Root || newRoot != newer.Root {
		return errRootMismatch
	}
	return nil
}

// evaluatePath hashes from the node at index, in a level that ends at
// lastIndex, up to the root. Bit i of leftSiblings is set if path[i] is a left
// sibling.
func evaluatePath(index, lastIndex uint64, node [32]byte, path [][32]byte) (root [32]byte, leftSiblings uint64, err error) {
	// Above the level at which the path joins the tree's right border, all
	// siblings are on the left.
	innerLength := bits.Len64(index ^ lastIndex)
	if expected := innerLength + bits.OnesCount64(index>>innerLength); len(path) != expected {
		return root, 0, fmt.Errorf("the path has %d hashes, expected %d", len(path), expected)
	}
	leftSiblings = index | ^uint64(0)<<innerLength
	for i, sibling := range path {
		if leftSiblings>>i&1 == 1 {
			node = HashChildren(sibling, node)
		} else {
			node = HashChildren(node, sibling)
		}
	}
	return node, leftSiblings, nil
}
