package epochs_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var (
	retired, successors = protocoltest.NewCluster("example.com/log"), protocoltest.NewCluster("successors")
	logKey              = protocoltest.DeriveKey("log")
)

func signNote(cosigners *protocoltest.Cluster, cosignerCount int, size uint64, root [32]byte) []byte {
	membership := retired.Genesis.NewSuccessor(&cosigners.Genesis.Parties)
	body := receipt.Checkpoint{Origin: membership.Origin, Size: size, Root: root}.Body()
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:], LogSignature: ed25519.Sign(logKey, body)}
	for _, id := range protocol.AllParties.ListMembers()[:cosignerCount] {
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(membership, id, cosigners.Secrets(id).CosignerKey, size, root, 1))
	}
	return cosign.FormatNote(membership, protocoltest.GetPublicKey(logKey), checkpoint)
}

// buildProof returns a proof of epoch 1 in a tree of one entry.
func buildProof(cosigners *protocoltest.Cluster, cosignerCount int, statedSize uint64) epochs.Proof {
	entry := retired.Genesis.NewSuccessor(&successors.Genesis.Parties).MarshalEpochEntry(1, protocol.Switch{Height: 1, TreeSize: statedSize})
	return epochs.Proof{Entry: entry, Proof: receipt.Proof{Checkpoint: signNote(cosigners, cosignerCount, 1, receipt.HashLeaf(entry))}}
}

func TestInvalidProofsAreRejected(t *testing.T) {
	policy := assert.RequireValue(receipt.ParsePolicy(cosign.FormatPolicy(retired.Genesis, protocoltest.GetPublicKey(logKey))))
	altered := buildProof(retired, 5, 1)
	altered.Entry[100] ^= 1
	for name, proof := range map[string]epochs.Proof{
		"four cosigners": buildProof(retired, 4, 1), "cosigners of the new epoch": buildProof(successors, 7, 1),
		"another tree size": buildProof(retired, 5, 2), "an altered entry": altered, "no content": {},
	} {
		_, membershipErr := epochs.ExtendMembership(retired.Genesis, proof)
		if _, policyErr := epochs.ExtendPolicy(policy, proof, protocol.AllParties); membershipErr == nil || policyErr == nil {
			t.Errorf("proof with %s: got errors %v and %v, expected two", name, membershipErr, policyErr)
		}
	}
}

func TestCosignersCountOnlyForSizesOfTheirEpoch(t *testing.T) {
	membership := assert.RequireValue(epochs.ExtendMembership(retired.Genesis, buildProof(retired, 5, 1)))
	policy := assert.RequireValue(receipt.ParsePolicy(cosign.FormatPolicy(membership, protocoltest.GetPublicKey(logKey))))
	for cosigners, validSize := range map[*protocoltest.Cluster]uint64{retired: 1, successors: 2} {
		for _, size := range []uint64{1, 2} {
			if _, err := policy.VerifyCheckpoint(signNote(cosigners, 7, size, [32]byte{})); (err == nil) != (size == validSize) {
				t.Errorf("cosigners of size %d at size %d: error is %v", validSize, size, err)
			}
		}
	}
}

func TestOnlyVerifiedLinesOfAProofAreKept(t *testing.T) {
	proof := buildProof(retired, 5, 1)
	expected := epochs.MarshalProof(assert.RequireValue(epochs.ExtendMembership(retired.Genesis, proof)), 1)
	for name, line := range map[string][]byte{
		"an unknown key":        []byte("— unknown AAAAAAAA\n"),
		"a line past the limit": []byte("— " + strings.Repeat("n", epochs.MaxProofSize) + " AAAAAAAA\n"),
		"an invalid cosignature": assert.RequireValue(cosign.BuildCosignerPolicy(retired.Genesis)).Witnesses[6].Key.
			AppendSignatureLine(nil, receipt.EncodeCosignature(1, make([]byte, ed25519.SignatureSize))),
	} {
		padded := proof
		padded.Proof.Checkpoint = slices.Concat(proof.Proof.Checkpoint, line)
		if membership, err := epochs.ExtendMembership(retired.Genesis, padded); err != nil {
			t.Errorf("proof with %s: %v", name, err)
		} else if kept := epochs.MarshalProof(membership, 1); !bytes.Equal(kept, expected) {
			t.Errorf("proof with %s: kept %d bytes, expected the %d verified ones", name, len(kept), len(expected))
		}
	}
}

// The public log appends a newline to a proof.
func TestLargestProofFitsEveryReader(t *testing.T) {
	genesis, parties := *retired.Genesis, successors.Genesis.Parties
	genesis.Origin = strings.Repeat("<", 255) // JSON escapes this character in six bytes.
	for i := range parties {
		parties[i].Address, parties[i].PublicURL = strings.Repeat("a", 255), strings.Repeat("u", 255)
	}
	const size = math.MaxInt64
	entry := genesis.NewSuccessor(&parties).MarshalEpochEntry(1, protocol.Switch{Height: 1, TreeSize: size})
	hashes, root := make([][32]byte, bits.OnesCount64(size-1)), receipt.HashLeaf(entry)
	for _, hash := range hashes {
		root = sha256.Sum256(slices.Concat([]byte{1}, hash[:], root[:]))
	}
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:]}
	for _, id := range protocol.AllParties.ListMembers() {
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(&genesis, id, retired.Secrets(id).CosignerKey, size, root, 1))
	}
	proof := epochs.Proof{Entry: entry, Proof: receipt.Proof{Index: size - 1, Hashes: hashes, Checkpoint: cosign.FormatNote(&genesis, nil, checkpoint)}}
	if encoded := epochs.MarshalProof(assert.RequireValue(epochs.ExtendMembership(&genesis, proof)), 1); len(encoded)+1 > epochs.MaxProofSize {
		t.Errorf("proof has %d bytes, expected fewer than %d", len(encoded), epochs.MaxProofSize)
	}
}
