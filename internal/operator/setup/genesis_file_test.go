package setup

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestGenesisFileOfTheSameHistoryIsAccepted(t *testing.T) {
	cluster, logKey := protocoltest.NewCluster("example/log"), protocoltest.DeriveKey("log")
	for i := range cluster.Genesis.Parties {
		cluster.Genesis.Parties[i].Address, cluster.Genesis.Parties[i].PublicURL = fmt.Sprint("localhost:1", i), fmt.Sprint("http://localhost:2", i)
	}
	// moveParty returns epoch 1 with a proof in a tree of one entry.
	moveParty := func(address string, cosigners protocol.PartySet) *protocol.Membership {
		parties := cluster.Genesis.Parties
		parties[0].Address = address
		entry := cluster.Genesis.NewSuccessor(&parties).MarshalEpochEntry(1, protocol.Switch{Height: 1, TreeSize: 1})
		head := receipt.Checkpoint{Origin: cluster.Genesis.Origin, Size: 1, Root: receipt.HashLeaf(entry)}
		checkpoint := &wire.Checkpoint{Size: head.Size, Root: head.Root[:], LogSignature: ed25519.Sign(logKey, head.Body())}
		for _, id := range cosigners.ListMembers() {
			checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosign.Sign(cluster.Genesis, id, cluster.Secrets(id).CosignerKey, head.Size, head.Root, 1))
		}
		note := cosign.FormatNote(cluster.Genesis, protocoltest.GetPublicKey(logKey), checkpoint)
		return assert.RequireValue(epochs.ExtendMembership(cluster.Genesis, epochs.Proof{Entry: entry, Proof: receipt.Proof{Checkpoint: note}}))
	}
	directory := t.TempDir()
	for _, genesis := range []*protocol.Membership{cluster.Genesis, moveParty("localhost:1", protocol.AllParties), moveParty("localhost:1", protocol.AllParties.Without(1))} {
		assert.RequireNoError(t, installGenesisFile(directory, genesis))
	}
	for expected, genesis := range map[string]*protocol.Membership{
		"pass the later file": cluster.Genesis, "different members for epoch 1": moveParty("localhost:2", protocol.AllParties),
		"of another cluster": protocoltest.NewCluster("example/other").Genesis,
	} {
		assert.CheckErrorText(t, installGenesisFile(directory, genesis), expected)
	}
	if address := assert.RequireValue(config.LoadGenesis(filepath.Join(directory, GenesisFileName))).GetParty(1).Address; address != "localhost:1" {
		t.Errorf("the file has the address %s, expected that of epoch 1", address)
	}
}
