package sdk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/network/entrycodec"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/internal/tlog/treehash"
	"github.com/purlane/custody/receipt"
)

// evidence is a job result whose entries, one for each of positions, match the
// requests and are included under a cosigned head.
type evidence struct {
	entrycodec.EntryList
	// messages is that of a KIND_READ result.
	messages [][]byte
	// hasPendingMessages is true if the party may still get an empty message from a slow source.
	hasPendingMessages bool
	positions          []uint32
	head               *treeHead
	// leafIndexes holds the distinct Indexes, ascending.
	leafIndexes []uint64
	tree        *multiproof.Tree
}

// getProof returns a proof without its checkpoint.
func (v *evidence) getProof(i int) receipt.Proof {
	leaf, _ := slices.BinarySearch(v.leafIndexes, v.Indexes[i])
	return receipt.Proof{Index: v.Indexes[i], Hashes: v.tree.GetInclusionProof(leaf)}
}

// selectEvidence returns the valid result with the smallest checkpoint, which is
// normally the outcome's. culprits sent the invalid ones that it met before.
func (s *submission) selectEvidence(positions []uint32, signers protocol.PartySet, results []*wire.JobResult) (proven *evidence, culprits protocol.PartySet, err error) {
	for _, result := range slices.SortedFunc(slices.Values(results), func(a, b *wire.JobResult) int {
		return cmp.Compare(a.Checkpoint.GetSize(), b.Checkpoint.GetSize())
	}) {
		if proven, err = s.verifyEvidence(positions, result, s.matchPayout); err == nil {
			break
		}
		culprits |= findCulprits(protocol.NewPartySet(signers.ListMembers()[slices.Index(results, result)]), err)
	}
	return proven, culprits, err
}

// findCulprits returns sender if err, an error of verifyEvidence, shows its misbehavior.
func findCulprits(sender protocol.PartySet, err error) protocol.PartySet {
	if errors.Is(err, cosign.ErrTimestampRange) {
		return 0
	}
	return sender
}

// matchPayout checks that entry i logs the request that was signed.
func (s *submission) matchPayout(v *evidence, i int) bool {
	request := &s.items[v.positions[i]].Request
	entry, err := receipt.ParseRequestEntry(v.Entries[i])
	return err == nil && string(entry.RequestID) == request.RequestID && string(entry.KeyID) == request.KeyID &&
		entry.PublicKey == s.keys[v.positions[i]].PublicKey && entry.Commitment == s.computeCommitment(int(v.positions[i]), v.GetSalt(i))
}

// computeCommitment returns that of the message at position. Unless the request is a retry, salt is the envelope's.
func (s *submission) computeCommitment(position int, salt []byte) [32]byte {
	if opening := s.encoded.Requests[position].Opening; len(opening) > 0 && string(opening[:protocol.SaltSize]) == string(salt) {
		return s.encoded.GetCommitment(position)
	}
	return receipt.ComputeCommitment(salt, s.items[position].Message)
}

func (s *submission) verifyEvidence(positions []uint32, result *wire.JobResult, matchEntry func(*evidence, int) bool) (*evidence, error) {
	var publicKeys [][32]byte
	if s.kind == protocol.KindRequests {
		publicKeys = make([][32]byte, len(positions))
		for i, position := range positions {
			publicKeys[i] = s.keys[position].PublicKey
		}
	}
	list, err := entrycodec.DecodeEntries(result.Entries, s.encoded, positions, publicKeys)
	if err != nil {
		return nil, err
	}
	checkpoint := result.Checkpoint
	if len(checkpoint.GetRoot()) != 32 || checkpoint.Size < s.head.Size {
		return nil, fmt.Errorf("checkpoint has size %d and a root of %d bytes, expected at least %d and 32", checkpoint.GetSize(), len(checkpoint.GetRoot()), s.head.Size)
	}
	v := &evidence{EntryList: list, messages: result.Messages, hasPendingMessages: result.HasPendingMessages, positions: positions, head: s.head}
	for i, position := range positions {
		if !matchEntry(v, i) {
			return nil, fmt.Errorf("entry of position %d does not match the request", position)
		}
	}
	if root := [32]byte(checkpoint.Root); checkpoint.Size != s.head.Size || root != s.head.Root {
		v.head = s.epoch.heads.getHead(checkpoint.Size, root)
	}
	if err := v.head.addCosignatures(checkpoint); err != nil {
		return nil, err
	}
	return v, v.verifyInclusion(result.Proof)
}

func (v *evidence) verifyInclusion(proof []byte) (err error) {
	order := make([]int, len(v.Indexes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(v.Indexes[a], v.Indexes[b]) })
	v.leafIndexes = make([]uint64, 0, len(order))
	leaves := make([][]byte, 0, len(order))
	for rank, i := range order {
		if rank == 0 || v.Indexes[i] != v.Indexes[order[rank-1]] {
			v.leafIndexes, leaves = append(v.leafIndexes, v.Indexes[i]), append(leaves, v.Entries[i])
		} else if !bytes.Equal(v.Entries[i], v.Entries[order[rank-1]]) {
			return fmt.Errorf("index %d has two different entries", v.Indexes[i])
		}
	}
	leafHashes := make([][32]byte, len(leaves))
	treehash.HashLeaves(leafHashes, func(i int) []byte { return leaves[i] })
	v.tree, err = multiproof.Verify(v.leafIndexes, leafHashes, v.head.Size, proof, v.head.Root)
	return err
}
