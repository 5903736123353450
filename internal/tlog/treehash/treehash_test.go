package treehash

import (
	"bytes"
	"testing"

	"github.com/purlane/custody/receipt"
)

func TestHashesEqualThoseOfPackageReceipt(t *testing.T) {
	const count = 40
	getData := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 7*i) }
	var leaves, nodes [count][32]byte
	HashLeaves(leaves[:], getData)
	HashChildren(nodes[:], func(i int) (left, right *[32]byte) { return &leaves[i], &leaves[i/2] })
	commitments := ComputeCommitments(count, func(i int) (salt, message []byte) { return leaves[i][:16], getData(i) })
	for i := range count {
		if leaves[i] != receipt.HashLeaf(getData(i)) || nodes[i] != receipt.HashChildren(leaves[i], leaves[i/2]) ||
			commitments[i] != receipt.ComputeCommitment(leaves[i][:16], getData(i)) {
			t.Errorf("a hash of index %d differs", i)
		}
	}
}
