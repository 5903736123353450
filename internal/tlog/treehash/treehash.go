// Package treehash computes many hashes of the log at once, in vector lanes. Each function
// equals the one of package receipt for a single hash.
package treehash

import "github.com/purlane/custody/internal/crypto/sha2"

// HashLeaves sets hashes[i] to receipt.HashLeaf(getEntry(i)).
func HashLeaves(hashes [][32]byte, getEntry func(i int) []byte) {
	sha2.Sum256All(hashes, func(input []byte, i int) []byte { return append(append(input, 0), getEntry(i)...) })
}

// HashChildren sets hashes[i] to receipt.HashChildren of getChildren(i), which must not point into hashes.
func HashChildren(hashes [][32]byte, getChildren func(i int) (left, right *[32]byte)) {
	sha2.Sum256All(hashes, func(input []byte, i int) []byte {
		left, right := getChildren(i)
		return append(append(append(input, 1), left[:]...), right[:]...)
	})
}

// ComputeCommitments returns receipt.ComputeCommitment of getOpening(i), for each i below count.
func ComputeCommitments(count int, getOpening func(i int) (salt, message []byte)) [][32]byte {
	commitments := make([][32]byte, count)
	sha2.Sum256All(commitments, func(input []byte, i int) []byte {
		salt, message := getOpening(i)
		return append(append(input, salt...), message...)
	})
	return commitments
}
