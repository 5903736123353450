package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

func TestDamagedEpochsFilePreventsAnAutomaticRestart(t *testing.T) {
	cluster, directory := protocoltest.NewCluster("example.test/log"), t.TempDir()
	for _, id := range protocol.AllParties.ListMembers() {
		party := cluster.Genesis.GetParty(id)
		party.Address, party.PublicURL = id.String()+".example.test:1", "https://"+id.String()+".example.test"
	}
	keys := cluster.Secrets(1)
	secrets := config.Secrets{Version: config.FormatVersion, Role: config.RoleReplica, Seed: keys.ReplicaKey.Seed(), CosignerSeed: keys.CosignerKey.Seed()}
	assert.RequireNoError(t, secrets.Create(filepath.Join(directory, "replica.key"), ""))
	file := &config.ReplicaFile{
		IdentityFields: config.IdentityFields{Version: config.FormatVersion, GenesisFile: "genesis.json", GenesisFingerprint: config.ComputeFingerprint(cluster.Genesis), SecretFile: "replica.key"},
		DataDirectory:  ".", ListenAddress: "127.0.0.1:1", PublicListenAddress: "127.0.0.1:2",
	}
	for name, content := range map[string][]byte{"genesis.json": config.MarshalGenesis(cluster.Genesis), "replica.toml": config.MarshalTOML(file), "epochs.json": []byte(`{"version": 1, "epo`)} {
		assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), content, config.PublicMode))
	}
	err := (&replicaCommand{Config: filepath.Join(directory, "replica.toml")}).Run(t.Context(), slog.New(slog.DiscardHandler))
	assert.CheckErrorText(t, err, "delete epochs.json")
	if exitCode := process.GetExitCode(err); exitCode != process.NoRestartExitCode {
		t.Errorf("the exit code is %d, expected %d", exitCode, process.NoRestartExitCode)
	}
}
