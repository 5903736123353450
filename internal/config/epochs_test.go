package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/epochs"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestFilesWithManyEpochsAreReadBack(t *testing.T) {
	cluster, directory := newCluster("example/"+strings.Repeat("l", 240)), t.TempDir()
	latest := cluster.Genesis
	for size := uint64(1); size <= 220; size++ {
		parties := latest.Parties
		for index := range parties {
			parties[index].PublicURL = fmt.Sprintf("https://party-%d.example/%d/%s", index, size, strings.Repeat("p", 200))
		}

		treeSize := size + 1
		logged := latest.NewSuccessor(&parties).MarshalEpochEntry(1, protocol.Switch{Height: size, TreeSize: treeSize})
		proof := receipt.Proof{Index: treeSize - 1}
		root := receipt.HashLeaf(logged)
		for remaining := proof.Index; remaining > 0; remaining &= remaining - 1 {
			proof.Hashes, root = append(proof.Hashes, [32]byte{}), receipt.HashChildren([32]byte{}, root)
		}
		cosigned := &wire.Checkpoint{Size: treeSize, Root: root[:]}
		for _, id := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
			cosigned.Cosignatures = append(cosigned.Cosignatures, cosign.Sign(latest, id, cluster.Secrets(id).CosignerKey, treeSize, root, 1))
		}
		proof.Checkpoint = cosign.FormatNote(latest, nil, cosigned)
		next := assert.RequireValue(latest.ParseEpochEntry(logged))
		next.Proof, latest = proof, next
	}
	path, genesis := filepath.Join(directory, "genesis.json"), MarshalGenesis(latest)
	if len(genesis) <= 1<<20 {
		t.Fatalf("the genesis file has %d bytes, expected more than 1 MiB", len(genesis))
	}
	assert.RequireNoError(t, errors.Join(CreateFile(path, genesis, PublicMode), SaveEpochs(directory, latest)))
	for _, loaded := range []*protocol.Membership{assert.RequireValue(LoadGenesis(path)), assert.RequireValue(loadEpochs(directory, cluster.Genesis))} {
		if proofCount := len(epochs.ListProofs(loaded)); proofCount != int(latest.Epoch) {
			t.Errorf("the file proves %d epochs, expected %d", proofCount, latest.Epoch)
		}
	}
}

func TestReplacedFileKeepsItsPermissionsAndLink(t *testing.T) {
	directory := t.TempDir()
	path, link := filepath.Join(directory, "genesis.json"), filepath.Join(directory, "link.json")
	assert.RequireNoError(t, errors.Join(CreateFile(path, []byte("old"), PublicMode), os.Chmod(path, 0o660), os.Symlink(path, link)))
	_ = os.Chown(path, 65534, 65534) // Only root can.
	before := assert.RequireValue(os.Stat(path)).Sys().(*syscall.Stat_t)
	assert.RequireNoError(t, ReplacePublicFile(link, []byte("new")))
	after := assert.RequireValue(os.Stat(path)).Sys().(*syscall.Stat_t)
	if content := assert.RequireValue(os.ReadFile(path)); string(content) != "new" || after.Mode != before.Mode || after.Uid != before.Uid || after.Gid != before.Gid {
		t.Errorf("the file has %q, mode %o and owner %d:%d, expected \"new\", %o and %d:%d", content, after.Mode, after.Uid, after.Gid, before.Mode, before.Uid, before.Gid)
	}
}
