package logclient_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
)

func TestTwoPartiesCannotFalsifyKeys(t *testing.T) {
	logtest.Simulate(t, func(t *testing.T) {
		cluster := logtest.NewMemoryCluster(t)
		log := cluster.NewLog()
		honest, falsified := log.Publish(), log.Publish()
		// The false view gives the key of key-1 for key-0, and calls it frozen.
		substitute := honest.Keys["key-1"]
		substitute.ID, substitute.Frozen = "key-0", true
		falsified.Keys = maps.Clone(honest.Keys)
		falsified.Keys["key-0"] = substitute
		cluster.Serve(protocol.AllParties, honest)
		cluster.Serve(protocol.NewPartySet(1, 2), falsified)
		client, expected := cluster.NewClient(logclient.Options{}), honest.Keys["key-0"].PublicKey

		keys, err := client.ListKeys(t.Context(), honest.Checkpoint)
		if err != nil || len(keys) != len(logtest.KeyIDs) || [32]byte(keys[0].PublicKey) != expected || keys[0].Frozen {
			t.Fatalf("keys are %+v, error is %v", keys, err)
		}
		key, err := client.FetchKeyProof(t.Context(), "key-0")
		if err != nil || key.PublicKey != expected || honest.VerifyInclusion(key.Proof.Index, receipt.HashLeaf(key.Entry), key.Proof.Hashes) != nil {
			t.Fatalf("key is %+v, error is %v", key, err)
		}

		cluster.Serve(protocol.AllParties, falsified)
		if _, err := client.ListKeys(t.Context(), honest.Checkpoint); !errors.Is(err, logclient.ErrInvalid) {
			t.Errorf("unanimous false list gave the error %v", err)
		}
		if key, err := client.FetchKeyProof(t.Context(), "key-0"); err == nil {
			t.Errorf("unanimous false lookup gave the key %+v", key)
		}
	})
}
