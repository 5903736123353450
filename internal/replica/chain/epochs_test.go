package chain_test

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// generateLogKey runs the first ceremony on an empty chain, and returns the last height.
func (f *fixture) generateLogKey() uint64 {
	var participants []*dkg.Participant
	for _, id := range protocol.AllParties.ListMembers() {
		secrets := identities.Secrets(id)
		participants = append(participants, dkg.NewParticipant(identities.Genesis, id, secrets.SignerKey, secrets.EncryptionKey))
	}
	f.appendBlock(1)
	head := (<-f.applied).Head
	for nextIndex := uint64(0); nextIndex < head.Size; {
		records := assert.RequireValue(f.store.ReadRecords(f.machine.ListCeremonyIndexes(nextIndex, head.Size)))
		nextIndex = head.Size
		for _, participant := range participants {
			for _, record := range records {
				assert.RequireValue(participant.Observe(record.Entry, record.Attachment))
			}
			for _, body := range assert.RequireValue(participant.GetPendingMessages()) {
				f.appendBody(head.Height+1, protocol.KindCeremony, body)
				head = (<-f.applied).Head
			}
		}
	}
	return head.Height
}

// appendMove appends a block that ends the epoch of current.
func (f *fixture) appendMove(height uint64, current *protocol.Membership, address string) {
	parties := current.Parties
	parties[0].Address = address
	f.appendOperation(height, governance.ChangeMembers(current, &parties))
}

func TestSwitchThatContradictsItsProofIsNotCosigned(t *testing.T) {
	proven := identities.Genesis.NewSuccessor(&identities.Genesis.Parties)
	proven.Switch = protocol.Switch{Height: 100, BlockDigest: protocol.Digest{1}, TreeSize: 1000}
	requireFailure := func(f *fixture) {
		select {
		case size := <-f.cosigned:
			t.Fatalf("cosigned a forged tree of size %d", size)
		case err := <-f.result:
			if err == nil || !strings.Contains(err.Error(), "forged history") {
				t.Fatalf("Run returned %v, expected an error for the forged history", err)
			}
		}
		f.stop()
	}
	directory := t.TempDir()
	f := startChainInEpoch(t, directory, proven)
	height := f.generateLogKey()
	f.appendMove(height+1, identities.Genesis, "first.example:1")
	f.appendMove(height+2, proven, "second.example:1")
	requireFailure(f)
	requireFailure(startChainInEpoch(t, directory, proven))
}

func TestBlockWithAnotherParentIsNotStored(t *testing.T) {
	f := startChain(t, t.TempDir())
	f.appendBlock(1)
	<-f.applied
	f.lastDigest[0] ^= 1
	f.appendBlock(2)
	select {
	case applied := <-f.applied:
		t.Fatalf("block %d was applied", applied.Block.Height)
	case err := <-f.result:
		if err == nil || !strings.Contains(err.Error(), "forged history") || f.store.GetHeight() != 1 {
			t.Fatalf("Run returned %v at height %d, expected an error for the forged history at height 1", err, f.store.GetHeight())
		}
	}
}
