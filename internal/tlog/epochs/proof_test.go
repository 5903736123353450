package epochs_test

import (
	"crypto/ed25519"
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
		if _, policyErr := epochs.ExtendPolicy(policy, proof); membershipErr == nil || policyErr == nil {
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
