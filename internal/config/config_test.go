package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

func newCluster(origin string) *protocoltest.Cluster {
	cluster := protocoltest.NewCluster(origin)
	for _, id := range protocol.AllParties.ListMembers() {
		cluster.Genesis.GetParty(id).Address = fmt.Sprintf("%s.example:7410", id)
		cluster.Genesis.GetParty(id).PublicURL = fmt.Sprintf("https://%s.example/log", id)
	}
	return cluster
}

// writePartyDirectory writes the genesis and secrets of party 3, and returns the
// directory and the text of a valid replica configuration.
func writePartyDirectory(t *testing.T, cluster *protocoltest.Cluster) (directory, text string) {
	directory = t.TempDir()
	keys := cluster.Secrets(3)
	replica := Secrets{Version: FormatVersion, Role: RoleReplica, Seed: keys.ReplicaKey.Seed(), CosignerSeed: keys.CosignerKey.Seed()}
	assert.RequireNoError(t, errors.Join(
		replica.Create(filepath.Join(directory, "replica.key"), ""),
		GenerateSecrets(RoleReplica).Create(filepath.Join(directory, "stranger.key"), ""),
		GenerateSecrets(RoleSigner).Create(filepath.Join(directory, "signer.key"), ""),
		CreateFile(filepath.Join(directory, "genesis.json"), MarshalGenesis(cluster.Genesis), PublicMode),
	))
	return directory, fmt.Sprintf(`version = 1
genesis_file = "genesis.json"
genesis_fingerprint = %q
secret_file = "replica.key"
data_directory = "data"
listen_address = ":9000"
public_listen_address = "127.0.0.1:9001"
[party_addresses]
party-5 = "moved.example:1"
`, ComputeFingerprint(cluster.Genesis))
}

func loadReplicaText(t *testing.T, directory, text string) (*Replica, error) {
	path := filepath.Join(directory, "replica.toml")
	assert.RequireNoError(t, os.WriteFile(path, []byte(text), PublicMode))
	return LoadReplica(path)
}

func TestLoadReplicaResolvesPartyPathsAndEndpoints(t *testing.T) {
	cluster := newCluster("example/log")
	directory, text := writePartyDirectory(t, cluster)
	replica, err := loadReplicaText(t, directory, "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))
	assert.RequireNoError(t, err)
	if replica.Party != 3 || !replica.CosignerKey.Equal(cluster.Secrets(3).CosignerKey) || replica.DataDirectory != filepath.Join(directory, "data") {
		t.Errorf("loaded %s with data directory %s", replica.Party, replica.DataDirectory)
	}
	for id, expected := range map[protocol.PartyID]string{1: "party-1.example:7410", 3: "127.0.0.1:9000", 5: "moved.example:1"} {
		if endpoint := replica.Endpoints[id-1]; endpoint.Address != expected || !endpoint.Key.Equal(cluster.Genesis.GetParty(id).ReplicaKey) {
			t.Errorf("endpoint of %s is %+v, expected address %s and its replica key", id, endpoint, expected)
		}
	}
}

func TestFilterMemoryIsInMebibytes(t *testing.T) {
	directory, text := writePartyDirectory(t, newCluster("example/log"))
	replica := assert.RequireValue(loadReplicaText(t, directory, "filter_memory_mib = 8192\n"+text))
	if replica.FilterBytes != 8<<30 {
		t.Errorf("FilterBytes is %d, expected 8 GiB", replica.FilterBytes)
	}
}

func TestLoadReplicaNamesWrongField(t *testing.T) {
	directory, text := writePartyDirectory(t, newCluster("example/log"))
	for _, test := range []struct{ old, new, expected string }{
		{"data_directory", "data_dir", `line 5: unknown field "data_dir"`},
		{`data_directory = "data"`, "", "data_directory is required"},
		{`"data"`, "5", `line 5: field "data_directory"`},
		{"data_directory", "filter_memory_mib = 1\ndata_directory", "filter_memory_mib is 1, expected at least 2"},
		{"version = 1", "version = 2", "version is 2, expected 1"},
		{`":9000"`, `"9000"`, `listen_address is "9000"`},
		{":9001", ":99999", `public_listen_address has port "99999"`},
		{"party-5", "party-8", `unknown field "party-8"`},
		{"moved.example", "0.0.0.0", "party_addresses.party-5"},
		{`fingerprint = "`, `fingerprint = "0`, "has fingerprint"},
		{"genesis.json", "missing.json", "genesis_file: open"},
		{"replica.key", "signer.key", `role is "signer"`},
		{"replica.key", "stranger.key", "secret_file: no party of example/log"},
	} {
		_, err := loadReplicaText(t, directory, strings.Replace(text, test.old, test.new, 1))
		assert.CheckErrorText(t, err, test.expected)
	}
}

func TestParseGenesisRejectsUnsafeMembership(t *testing.T) {
	identityPoint := append([]byte{1}, make([]byte, 31)...)
	for expected, edit := range map[string]func(*protocol.Membership){
		"cosigner_key of party-2 equals cosigner_key of party-1": func(g *protocol.Membership) { g.GetParty(2).CosignerKey = g.GetParty(1).CosignerKey },
		"operator_key of party-1 equals replica_key of party-1":  func(g *protocol.Membership) { g.GetParty(1).OperatorKey = g.GetParty(1).ReplicaKey },
		"address of party-7 equals address of party-6":           func(g *protocol.Membership) { g.GetParty(7).Address = g.GetParty(6).Address },
		"party-4: operator_key is the low-order point":           func(g *protocol.Membership) { g.GetParty(4).OperatorKey = identityPoint },
		"party-4: encryption_key":                                func(g *protocol.Membership) { g.GetParty(4).EncryptionKey = make([]byte, 32) },
		"party-5: signer_key":                                    func(g *protocol.Membership) { g.GetParty(5).SignerKey = nil },
		"party-6: public_url":                                    func(g *protocol.Membership) { g.GetParty(6).PublicURL += "\nquorum none" },
		"origin":                                                 func(g *protocol.Membership) { g.Origin = "two words" },
	} {
		genesis := newCluster("example/log").Genesis
		edit(genesis)
		_, err := ParseGenesis(MarshalGenesis(genesis))
		assert.CheckErrorText(t, err, expected)
	}
	_, err := ParseGenesis([]byte(`{"version": 1, "origin": "a", "parties": []}`))
	assert.CheckErrorText(t, err, "parties has 0 elements")
}

func TestFingerprintCoversEveryField(t *testing.T) {
	seen := map[string]bool{ComputeFingerprint(newCluster("example/log").Genesis): true}
	checkChanged := func(name string, genesis *protocol.Membership) {
		fingerprint := ComputeFingerprint(genesis)
		if seen[fingerprint] {
			t.Errorf("the fingerprint does not cover %s", name)
		}
		seen[fingerprint] = true
	}
	for _, id := range protocol.AllParties.ListMembers() {
		for _, field := range reflect.VisibleFields(reflect.TypeFor[protocol.Party]()) {
			genesis := newCluster("example/log").Genesis
			reflect.ValueOf(genesis.GetParty(id)).Elem().FieldByIndex(field.Index).SetZero()
			checkChanged(fmt.Sprint(id, field.Name), genesis)
		}
	}
	genesis := newCluster("example/log").Genesis
	genesis.Origin += "2"
	checkChanged("the origin", genesis)
}

func TestSecretFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "operator.key")
	secrets := GenerateSecrets(RoleOperator)
	assert.RequireNoError(t, secrets.Create(path, ""))
	if err := GenerateSecrets(RoleOperator).Create(path, ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create returned %v, expected fs.ErrExist", err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode() != SecretMode {
		t.Errorf("stat returned %v, %v; expected mode 0600", info, err)
	}
	if key, err := LoadPrivateKey(path); err != nil || !key.Equal(secrets.GetPrivateKey()) {
		t.Errorf("loading gave error %v or another key", err)
	}
	_, err := LoadPublicKey(path)
	assert.CheckErrorText(t, err, "invalid public key file")
	assert.RequireNoError(t, os.Chmod(path, PublicMode))
	_, err = LoadPrivateKey(path)
	assert.CheckErrorText(t, err, "chmod 600")
}

func TestEncryptedSecretNeedsItsPassphrase(t *testing.T) {
	directory := t.TempDir()
	path, correct, wrong := filepath.Join(directory, "submitter.key"), filepath.Join(directory, "correct"), filepath.Join(directory, "wrong")
	secrets := GenerateSecrets(RoleSubmitter)
	assert.RequireNoError(t, errors.Join(secrets.Create(path, "two words"),
		os.WriteFile(correct, []byte("two words\r\n"), SecretMode), os.WriteFile(wrong, []byte("other words\n"), SecretMode)))
	if data, err := os.ReadFile(path); err != nil || bytes.Contains(data, []byte("private_key")) {
		t.Fatalf("reading gave error %v or plaintext", err)
	}
	_, err := LoadSecrets(path, wrong, RoleSubmitter)
	assert.CheckErrorText(t, err, "incorrect passphrase")
	t.Setenv(PassphraseVariable, correct)
	if key, err := LoadPrivateKey(path); err != nil || !key.Equal(secrets.GetPrivateKey()) {
		t.Errorf("loading gave error %v or another key", err)
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add(MarshalGenesis(newCluster("example/log").Genesis))
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := ParseGenesis(data)
		if err != nil {
			return
		}
		if again, err := ParseGenesis(MarshalGenesis(genesis)); err != nil || ComputeFingerprint(again) != ComputeFingerprint(genesis) {
			t.Fatalf("round trip gave error %v or another fingerprint", err)
		}
	})
}

func FuzzParseSecrets(f *testing.F) {
	f.Add(MarshalJSON(GenerateSecrets(RoleReplica)))
	f.Add(MarshalJSON(GenerateSecrets(RoleSigner)))
	genesis := newCluster("example/log").Genesis
	f.Fuzz(func(t *testing.T, data []byte) {
		secrets, err := parseSecrets(data, []Role{RoleReplica, RoleSigner})
		if err != nil {
			return
		}
		if id, err := secrets.FindParty(genesis); err == nil {
			t.Fatalf("random secrets belong to %s", id)
		}
	})
}

func FuzzParseReplicaFile(f *testing.F) {
	f.Add(MarshalTOML(&ReplicaFile{
		IdentityFields: IdentityFields{FormatVersion, "genesis.json", "00", "replica.key", "", 0}, DataDirectory: "data",
		ListenAddress: ":1", PublicListenAddress: "[::1]:2", PartyAddresses: PartyAddresses{"party-1": "host:3"},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := ParseTOML[ReplicaFile](data)
		if err != nil || file.Validate() != nil {
			return
		}
		if again, err := ParseTOML[ReplicaFile](MarshalTOML(file)); err != nil || again.Validate() != nil {
			t.Fatalf("a valid file became invalid in a round trip: %v", err)
		}
	})
}

// The epoch of the genesis file, which setup update raises, must not change what is dialed.
func TestOverrideMeansTheSameAfterAMoveAndARestart(t *testing.T) {
	cluster := newCluster("example/log")
	directory, text := writePartyDirectory(t, cluster)
	replica := assert.RequireValue(loadReplicaText(t, directory, text+`party-6 = "private.example:1"`))
	parties := cluster.Genesis.Parties
	parties[2].Address, parties[3].Address, parties[4].Address = "new-3.example:1", "new-4.example:1", "new-5.example:1"
	moved := cluster.Genesis.NewSuccessor(&parties)
	refreshed := moved.NewSuccessor(&parties)
	restarted := *replica
	restarted.Membership = refreshed
	expected := map[protocol.PartyID][2]string{3: {"127.0.0.1:9000"}, 4: {"new-4.example:1"}, 5: {"moved.example:1", "new-5.example:1"}, 6: {"private.example:1"}}
	for _, configuration := range []*Replica{replica.WithMembership(moved), replica.WithMembership(moved).WithMembership(refreshed), restarted.WithMembership(refreshed)} {
		for id, addresses := range expected {
			if endpoint := configuration.Endpoints[id-1]; [2]string{endpoint.Address, endpoint.FallbackAddress} != addresses {
				t.Errorf("endpoint of %s in epoch %d is %+v, expected the addresses %q", id, configuration.Membership.Epoch, endpoint, addresses)
			}
		}
	}
}
