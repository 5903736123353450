package setup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// serveParties starts one public API for each party. Party i reports logKeys[i-1]
// and signs with it a checkpoint that has cosignerCount real cosignatures.
func serveParties(t *testing.T, logKeys [protocol.PartyCount]ed25519.PrivateKey, cosignerCount int) *protocol.Membership {
	cluster := protocoltest.NewCluster("example/log")
	head := receipt.Checkpoint{Origin: cluster.Genesis.Origin, Size: 9, Root: [32]byte{9}}
	var cosignatures []*wire.Cosignature
	for _, id := range protocol.AllParties.ListMembers()[:cosignerCount] {
		cosignatures = append(cosignatures, cosign.Sign(cluster.Genesis, id, cluster.Secrets(id).CosignerKey, head.Size, head.Root, 1))
	}
	for _, id := range protocol.AllParties.ListMembers() {
		mux, report := http.NewServeMux(), status.Report{Party: id}
		if logKey := logKeys[id-1]; logKey != nil {
			report.LogKey = protocoltest.GetPublicKey(logKey)
			note := cosign.FormatNote(cluster.Genesis, report.LogKey, &wire.Checkpoint{
				Size: head.Size, Root: head.Root[:], Cosignatures: cosignatures, LogSignature: ed25519.Sign(logKey, head.Body()),
			})
			mux.HandleFunc("/checkpoint", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(note) })
		}
		mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(report) })
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		cluster.Genesis.GetParty(id).PublicURL = server.URL
	}
	return cluster.Genesis
}

func TestTwoByzantinePartiesCannotChooseLogKey(t *testing.T) {
	honest, forged := protocoltest.DeriveKey("honest"), protocoltest.DeriveKey("forged")
	_, err := FetchPolicy(t.Context(), serveParties(t, [...]ed25519.PrivateKey{forged, forged, honest, honest, 6: nil}, 5))
	assert.CheckErrorText(t, err, "fewer than 3 parties report the same log key")

	genesis := serveParties(t, [...]ed25519.PrivateKey{forged, forged, honest, honest, honest, 6: nil}, 5)
	policy, err := FetchPolicy(t.Context(), genesis)
	assert.RequireNoError(t, err)
	if !bytes.Equal(policy, cosign.FormatPolicy(genesis, protocoltest.GetPublicKey(honest))) {
		t.Errorf("policy does not have the honest log key:\n%s", policy)
	}
}

func TestPolicyNeedsValidCheckpoint(t *testing.T) {
	key := protocoltest.DeriveKey("honest")
	_, err := FetchPolicy(t.Context(), serveParties(t, [...]ed25519.PrivateKey{key, key, key, key, key, key, key}, 4))
	assert.CheckErrorText(t, err, "checkpoint of party-1")
}

func TestPolicyFromOutdatedGenesisIsOfLatestEpoch(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog()
	expected, addProof := log.ReplaceCosigner(1)
	view := addProof(log.PublishAs(protocol.AllParties, time.Now()))
	for _, party := range protocol.AllParties.ListMembers() {
		report := status.Report{Party: party, LogKey: cluster.Policy.Log.PublicKey}
		serveReport := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(report) })
		cluster.Serve(protocol.NewPartySet(party), logtest.RoutePrefix("/status", serveReport, view))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	text, err := WaitForLatestPolicy(ctx, cluster.Genesis, slog.New(slog.DiscardHandler))
	assert.RequireNoError(t, err)
	if string(text) != string(expected.Text) {
		t.Errorf("got policy\n%s\nexpected\n%s", text, expected.Text)
	}
}

func TestClusterWithLogKeyIsNotNew(t *testing.T) {
	assert.RequireNoError(t, CheckClusterIsNew(t.Context(), serveParties(t, [protocol.PartyCount]ed25519.PrivateKey{}, 5)))
	err := CheckClusterIsNew(t.Context(), serveParties(t, [...]ed25519.PrivateKey{6: protocoltest.DeriveKey("honest")}, 5))
	assert.CheckErrorText(t, err, "custody setup restore")
}
