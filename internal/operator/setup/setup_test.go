package setup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/test/assert"
)

var serverRoles = []config.Role{config.RoleReplica, config.RoleSigner}

func createParty(t testing.TB, origin string, id protocol.PartyID) (string, *Descriptor) {
	directory := t.TempDir()
	assert.RequireNoError(t, CreateSecrets(directory, PartyRoles, ""))
	descriptor, err := BuildDescriptor(directory, DescriptorOptions{
		Origin: origin, ID: id, Address: fmt.Sprintf("%s.example:7410", id), PublicURL: fmt.Sprintf("http://%s.example:7411", id),
	})
	assert.RequireNoError(t, err)
	return directory, descriptor
}

func createParties(t *testing.T) (directories []string, descriptors []*Descriptor, genesis *protocol.Membership) {
	for _, id := range protocol.AllParties.ListMembers() {
		directory, descriptor := createParty(t, "example/log", id)
		directories, descriptors = append(directories, directory), append(descriptors, descriptor)
	}
	genesis, err := BuildGenesis(descriptors)
	assert.RequireNoError(t, err)
	return directories, descriptors, genesis
}

func TestCreateSecretsWritesNothingIfOneFileExists(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, CreateSecrets(directory, []config.Role{config.RoleOperator}, ""))
	if err := CreateSecrets(directory, PartyRoles, ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error is %v, expected fs.ErrExist", err)
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) != 2 {
		t.Errorf("directory holds %v, %v; expected only the operator's two files", files, err)
	}
}

func TestChangedDescriptorIsRejected(t *testing.T) {
	_, descriptor := createParty(t, "example/log", 2)
	_, other := createParty(t, "example/log", 2)
	for name, edit := range map[string]func(*Descriptor){
		"origin":         func(d *Descriptor) { d.Origin += "2" },
		"party":          func(d *Descriptor) { d.ID = 3 },
		"address":        func(d *Descriptor) { d.Address = "other.example:1" },
		"encryption_key": func(d *Descriptor) { d.EncryptionKey = other.EncryptionKey },
		"operator_key":   func(d *Descriptor) { d.OperatorKey = other.OperatorKey },
	} {
		changed := *descriptor
		edit(&changed)
		if _, err := ParseDescriptor(config.MarshalJSON(changed)); err == nil || !strings.Contains(err.Error(), "signature is invalid") {
			t.Errorf("changed %s: error is %v, expected an invalid signature", name, err)
		}
	}
}

func TestGenesisNeedsEachPartyOnceAndOneOrigin(t *testing.T) {
	_, descriptors, genesis := createParties(t)
	slices.Reverse(descriptors)
	if reordered, err := BuildGenesis(descriptors); err != nil || config.ComputeFingerprint(reordered) != config.ComputeFingerprint(genesis) {
		t.Errorf("reordering the descriptors gave error %v or another fingerprint", err)
	}
	_, err := BuildGenesis(descriptors[1:])
	assert.CheckErrorText(t, err, "no descriptor describes party-7")
	_, err = BuildGenesis(append(descriptors[1:], descriptors[1]))
	assert.CheckErrorText(t, err, "two descriptors describe party-6")
	_, mismatched := createParty(t, "other/log", 7)
	_, err = BuildGenesis(append(descriptors[1:], mismatched))
	assert.CheckErrorText(t, err, `party-7 has origin "other/log"`)
}

func TestPartyDetectsItsSubstitution(t *testing.T) {
	directories, descriptors, genesis := createParties(t)
	original := descriptors[3]
	assert.RequireNoError(t, original.CheckIncluded(genesis))
	_, descriptors[3] = createParty(t, genesis.Origin, original.ID)
	substituted, err := BuildGenesis(descriptors)
	assert.RequireNoError(t, err)
	assert.CheckErrorText(t, original.CheckIncluded(substituted), "differ from its descriptor")
	_, err = InitializeParty(directories[3], substituted, PartyOptions{Roles: serverRoles})
	assert.CheckErrorText(t, err, "no party of example/log has the keys")
}

func TestOnlyInitializeWritesFirstStartMarker(t *testing.T) {
	directories, _, genesis := createParties(t)
	_, err := InitializeParty(directories[0], genesis, PartyOptions{Roles: serverRoles})
	assert.RequireNoError(t, err)
	dataDirectory := filepath.Join(directories[0], DataDirectoryName)
	if files, err := os.ReadDir(dataDirectory); len(files) == 0 {
		t.Errorf("InitializeParty left the data directory empty: %v", err)
	}

	// A second initialization, after the disk was lost, must not mark it as new.
	assert.RequireNoError(t, os.RemoveAll(dataDirectory))
	if _, err := InitializeParty(directories[0], genesis, PartyOptions{Roles: serverRoles}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second InitializeParty returned %v, expected fs.ErrExist", err)
	}
	_, err = RestoreParty(directories[1], genesis, PartyOptions{Roles: serverRoles})
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, checkAbsent(dataDirectory, filepath.Join(directories[1], DataDirectoryName)))
}

func TestEachRoleNeedsOnlyItsOwnSecret(t *testing.T) {
	directories, _, genesis := createParties(t)
	machines := make(map[config.Role]string)
	for _, role := range serverRoles {
		machines[role] = t.TempDir()
		assert.RequireNoError(t, os.Rename(GetSecretPath(directories[4], role), GetSecretPath(machines[role], role)))
		_, err := InitializeParty(machines[role], genesis, PartyOptions{Roles: []config.Role{role}})
		assert.RequireNoError(t, err)
	}
	replica, err := config.LoadReplica(GetConfigPath(machines[config.RoleReplica], "replica"))
	assert.RequireNoError(t, err)
	if replica.Party != 5 || replica.ListenAddress != ":7410" || replica.PublicListenAddress != ":7411" {
		t.Errorf("replica is %s on %s and %s", replica.Party, replica.ListenAddress, replica.PublicListenAddress)
	}
	signer, err := config.LoadSigner(GetConfigPath(machines[config.RoleSigner], "signer"))
	assert.RequireNoError(t, err)
	if signer.Party != 5 || signer.ReplicaAddress != "party-5.example:7410" {
		t.Errorf("signer is %s and dials %s", signer.Party, signer.ReplicaAddress)
	}
	_, err = BuildDescriptor(directories[4], DescriptorOptions{Origin: "a", ID: 5, Address: "a.example:1", PublicURL: "https://a.example"})
	assert.RequireNoError(t, err)
}

func FuzzParseDescriptor(f *testing.F) {
	_, descriptor := createParty(f, "example/log", 1)
	f.Add(config.MarshalJSON(descriptor))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseDescriptor(data)
		if err == nil && parsed.OperatorKey.Equal(descriptor.OperatorKey) && !bytes.Equal(parsed.buildSigningInput(), descriptor.buildSigningInput()) {
			t.Fatal("a changed descriptor has a valid signature")
		}
	})
}

func TestOnlyRestoreDefaultsToAdminListener(t *testing.T) {
	restoring := PartyOptions{hasDefaultAdminListeners: true}
	for address, expected := range map[string]string{"": "127.0.0.1:7412", "none": "", "10.0.0.1:9": "10.0.0.1:9"} {
		if actual := restoring.resolveAdminAddress(address, "bank.example:7410", 2); actual != expected {
			t.Errorf("address %q resolves to %q, expected %q", address, actual, expected)
		}
	}
	if actual := new(PartyOptions).resolveAdminAddress("", "bank.example:7410", 2); actual != "" {
		t.Errorf("the default of a first start is %q, expected no listener", actual)
	}
}

// prepareRefresh returns a directory with a new signer secret for each party, and the descriptors.
func prepareRefresh(t *testing.T, directories []string, current *protocol.Membership) (nextDirectories []string, descriptors []*Descriptor) {
	for _, directory := range directories {
		next := t.TempDir()
		assert.RequireNoError(t, CreateSecrets(next, []config.Role{config.RoleSigner}, ""))
		descriptor := assert.RequireValue(BuildDescriptor(next, DescriptorOptions{KeepFrom: directory, Current: current}))
		nextDirectories, descriptors = append(nextDirectories, next), append(descriptors, descriptor)
	}
	return nextDirectories, descriptors
}

func TestNewKeysNeedProofOfPossession(t *testing.T) {
	directories, first, genesis := createParties(t)
	_, descriptors := prepareRefresh(t, directories, genesis)
	assert.RequireValue(BuildSuccessor(genesis, descriptors))
	_, other := createParty(t, genesis.Origin, 7)
	for expected, edit := range map[string]func(*Descriptor){
		"new replica keys": func(d *Descriptor) { d.CosignerKey, d.ReplicaProof = other.CosignerKey, first[6].ReplicaProof },
		"new signer keys":  func(d *Descriptor) { d.EncryptionKey = other.EncryptionKey },
	} {
		changed, changedFirst := *descriptors[6], *first[6]
		edit(&changed)
		edit(&changedFirst)
		_, err := BuildSuccessor(genesis, append(descriptors[:6:6], &changed))
		assert.CheckErrorText(t, err, expected)
		assert.CheckErrorText(t, CheckPossession(new(protocol.Parties), []*Descriptor{&changedFirst}), expected)
	}
}

func TestOutdatedFilesAreRefused(t *testing.T) {
	directories, first, genesis := createParties(t)
	_, err := BuildSuccessor(genesis, first)
	assert.CheckErrorText(t, err, "leaves all keys and addresses")

	_, descriptors := prepareRefresh(t, directories, genesis)
	refreshed := assert.RequireValue(BuildSuccessor(genesis, descriptors))
	_, err = BuildSuccessor(refreshed, descriptors)
	assert.CheckErrorText(t, err, "is for epoch 1, expected 2")
	_, err = RestoreParty(directories[0], refreshed, PartyOptions{Roles: serverRoles})
	assert.CheckErrorText(t, err, "signer secret of party-1 is retired")
}

func TestFailedInitializationCanBeRepeated(t *testing.T) {
	directories, _, genesis := createParties(t)
	volume := filepath.Join(t.TempDir(), "volume")
	options := PartyOptions{Roles: serverRoles, DataDirectory: filepath.Join(volume, "data")}
	assert.RequireNoError(t, os.WriteFile(volume, nil, 0o600))
	_, err := InitializeParty(directories[0], genesis, options)
	assert.CheckErrorText(t, err, "first-start marker")
	assert.RequireNoError(t, os.Remove(volume))
	assert.RequireValue(InitializeParty(directories[0], genesis, options))

	// This is the state after an interruption between the marker and the configuration files.
	assert.RequireNoError(t, errors.Join(os.Remove(GetConfigPath(directories[0], "replica")), os.Remove(GetConfigPath(directories[0], "signer"))))
	assert.RequireValue(InitializeParty(directories[0], genesis, options))
	log, records, err := durable.OpenRecordLog(ordering.GetVoteLogPath(options.DataDirectory))
	assert.RequireNoError(t, err)
	if len(records) != 1 {
		t.Errorf("the vote log has %d records, expected only the marker", len(records))
	}

	// A party that has voted gets no configuration from this command.
	assert.RequireNoError(t, errors.Join(log.Append([]byte("vote")), log.Sync(), log.Close()))
	assert.RequireNoError(t, errors.Join(os.Remove(GetConfigPath(directories[0], "replica")), os.Remove(GetConfigPath(directories[0], "signer"))))
	_, err = InitializeParty(directories[0], genesis, options)
	assert.CheckErrorText(t, err, "already initialized")
}

func TestNewGenesisNamesTheNewestRules(t *testing.T) {
	_, _, genesis := createParties(t)
	text := config.MarshalGenesis(genesis)
	if loaded := assert.RequireValue(config.ParseGenesis(text)); loaded.GetFirstRules() != protocol.MaxBlockVersion {
		t.Errorf("the cluster starts with version %d, expected %d", loaded.GetFirstRules(), protocol.MaxBlockVersion)
	}
	earlier := *genesis
	earlier.FirstRules = 0
	if config.ComputeFingerprint(&earlier) == config.ComputeFingerprint(genesis) || earlier.GetFirstRules() != protocol.BlockVersion4 {
		t.Error("a genesis without first rules must have another fingerprint, and start with version 4")
	}
	for version, expected := range map[uint8]string{protocol.BlockVersion5: "expected at least 6", protocol.MaxBlockVersion + 1: "upgrade it"} {
		earlier.FirstRules = version
		_, err := config.ParseGenesis(config.MarshalGenesis(&earlier))
		assert.CheckErrorText(t, err, expected)
	}
}
