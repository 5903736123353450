package clientapi

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/internal/replica/state"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
)

func TestSubmitterGetsDerivedKeysAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groupKey, _ := frosttest.Deal("root", 4)
		root := state.Root{Namespace: &governance.Namespace{Root: assert.RequireValue(derive.NewRoot(protocol.Digest{}, groupKey.PublicKey))}, GroupKey: groupKey}
		keys := make([]requestedKey, wire.MaxQueriedKeys)
		for index := range keys {
			keys[index] = requestedKey{fmt.Sprint("m-", index), root}
		}
		server, busy := NewServer(Config{}), newConnectionGroup()
		for index, query := range []struct {
			group        *connectionGroup
			expectedWait time.Duration
		}{{busy, 0}, {busy, time.Second}, {newConnectionGroup(), 0}} {
			c, list, start := &connection{server: server, group: query.group}, new(wire.KeyList), time.Now()
			assert.RequireNoError(t, c.appendDerivedKeys(t.Context(), list, keys))
			if wait := time.Since(start); wait != query.expectedWait || len(list.Keys) != len(keys) {
				t.Errorf("query %d got %d keys after %s, expected all after %s", index, len(list.Keys), wait, query.expectedWait)
			}
		}
	})
}

// generateLogKey runs the first ceremony on the server's machine, whose log is store.
func (f *fixture) generateLogKey(store *storage.Store) {
	var signers []*dkg.Participant
	for _, party := range protocol.AllParties.ListMembers() {
		signers = append(signers, dkg.NewParticipant(f.log.Genesis, party, f.log.Secrets(party).SignerKey, f.log.Secrets(party).EncryptionKey))
	}
	for observedSize := uint64(0); observedSize < store.GetSize(); {
		records := assert.RequireValue(store.ReadRecords(f.config.Machine.ListCeremonyIndexes(observedSize, store.GetSize())))
		observedSize = store.GetSize()
		for _, signer := range signers {
			for _, record := range records {
				assert.RequireValue(signer.Observe(record.Entry, record.Attachment))
			}
			for _, body := range assert.RequireValue(signer.GetPendingMessages()) {
				f.applyEnvelope(assert.RequireValue(protocol.ParseEnvelope(protocol.WrapBody(protocol.KindCeremony, time.Now().Add(protocol.DefaultEnvelopeLifetime), body))))
			}
		}
	}
}

func TestKeysAreSentOnlyInTheEpochOfTheState(t *testing.T) {
	for epoch, expectedCount := range []int{1, 0} {
		store := assert.RequireValue(storage.Open(t.TempDir(), relaytest.Logger, nil))
		t.Cleanup(func() { _ = store.Close() })
		f := startFixture(t, func(s *Server) {
			s.config.Epoch, s.config.Machine = uint32(epoch), assert.RequireValue(state.New(relaytest.NewLog(t, 0).Genesis, store, nil))
		})
		f.generateLogKey(store)
		c := f.dialAs("backend")
		c.Send(&wire.ClientRequest{Body: &wire.ClientRequest_KeyQuery{KeyQuery: &wire.KeyQuery{KeyIds: []string{"", ""}}}})
		if list := c.receiveResponse().GetKeys(); list == nil || len(list.Keys) != expectedCount {
			t.Errorf("a connection of epoch %d got %v, expected %d keys", epoch, list, expectedCount)
		}
	}
}
