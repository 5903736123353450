package config

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestStoredPaddedProofIsLoadedWithoutPadding(t *testing.T) {
	cluster, directory := newCluster("example/log"), t.TempDir()
	entry := cluster.Genesis.NewSuccessor(&cluster.Genesis.Parties).MarshalEpochEntry(1, protocol.Switch{Height: 1, TreeSize: 2})
	root := receipt.HashChildren([32]byte{}, receipt.HashLeaf(entry))
	cosigned := &wire.Checkpoint{Size: 2, Root: root[:]}
	for _, id := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		cosigned.Cosignatures = append(cosigned.Cosignatures, cosign.Sign(cluster.Genesis, id, cluster.Secrets(id).CosignerKey, 2, root, 1))
	}
	note, padding := cosign.FormatNote(cluster.Genesis, nil, cosigned), strings.Repeat("n", epochs.MaxProofSize)
	padded := assert.RequireValue(cluster.Genesis.ParseEpochEntry(entry))
	padded.Proof = receipt.Proof{Index: 1, Hashes: make([][32]byte, 1), Checkpoint: []byte(string(note) + "— " + padding + " AAAAAAAA\n")}
	path, genesis := filepath.Join(directory, "genesis.json"), MarshalGenesis(padded)
	if !bytes.Contains(genesis, []byte(padding)) {
		t.Fatal("the stored proof has no padding")
	}
	assert.RequireNoError(t, errors.Join(CreateFile(path, genesis, PublicMode), SaveEpochs(directory, padded)))
	for _, loaded := range []*protocol.Membership{assert.RequireValue(LoadGenesis(path)), assert.RequireValue(loadEpochs(directory, cluster.Genesis))} {
		if servedSize := len(epochs.MarshalProof(loaded, 1)); servedSize >= epochs.MaxProofSize || !bytes.Equal(loaded.Proof.Checkpoint, note) {
			t.Errorf("the loaded proof has %d bytes, expected only the verified lines", servedSize)
		}
	}
}
