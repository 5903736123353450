package config

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol"
)

// IdentityFields are the fields that a replica's and a signer's file share.
type IdentityFields struct {
	Version            int    `toml:"version"`
	GenesisFile        string `toml:"genesis_file"`
	GenesisFingerprint string `toml:"genesis_fingerprint"`
	SecretFile         string `toml:"secret_file"`
	PassphraseFile     string `toml:"passphrase_file,omitempty"`
	// Party is the seat of a secret that the genesis file need not list yet.
	Party uint8 `toml:"party,omitempty"`
}

// ReplicaFile is a replica's configuration file.
type ReplicaFile struct {
	IdentityFields
	DataDirectory       string `toml:"data_directory"`
	ListenAddress       string `toml:"listen_address"`
	PublicListenAddress string `toml:"public_listen_address"`
	AdminListenAddress  string `toml:"admin_listen_address,omitempty"`
	PublicBandwidth
	FilterMemoryMiB uint32         `toml:"filter_memory_mib,omitempty"`
	PartyAddresses  PartyAddresses `toml:"party_addresses,omitempty"`
	Archive         *ArchiveFile   `toml:"archive,omitempty"`
}

// minFilterMemoryMiB holds the filters of several flushes of the index.
const minFilterMemoryMiB = 2

// defaultPublicMbit leaves most of a 100 Mbit/s uplink to signing.
const defaultPublicMbit = 20

// PublicBandwidth limits what the public log API sends, in Mbit/s.
type PublicBandwidth struct {
	// BulkMbit is for tiles and key chains, and ProofMbit for all other responses.
	BulkMbit  uint32 `toml:"public_bulk_mbit,omitempty"`
	ProofMbit uint32 `toml:"public_proof_mbit,omitempty"`
}

// SignerFile is a signer's configuration file.
type SignerFile struct {
	IdentityFields
	ReplicaAddress     string `toml:"replica_address"`
	AdminListenAddress string `toml:"admin_listen_address,omitempty"`
}

// Replica is a replica's validated configuration.
type Replica struct {
	Membership              *protocol.Membership
	Party                   protocol.PartyID
	ReplicaKey, CosignerKey ed25519.PrivateKey
	DataDirectory           string
	ListenAddress           string
	PublicListenAddress     string
	AdminListenAddress      string
	PublicBandwidth         PublicBandwidth
	// FilterBytes is the memory for the filters of the request ID index, or 0 for the store's default.
	FilterBytes uint64
	// Archive is nil if everything stays local.
	Archive *Archive
	// Endpoints holds party i at index i-1: the genesis address or the file's
	// override. The replica's own entry reaches ListenAddress by default.
	Endpoints [protocol.PartyCount]transport.Endpoint
	// overrides holds party_addresses by party number.
	overrides map[int]string
}

// Signer is a signer's validated configuration.
type Signer struct {
	Membership         *protocol.Membership
	Party              protocol.PartyID
	SignerKey          ed25519.PrivateKey
	EncryptionKey      *ecdh.PrivateKey
	ReplicaAddress     string
	AdminListenAddress string
}

// LoadReplica reads a replica's configuration file and the files that it names.
func LoadReplica(path string) (*Replica, error) { return loadTOML(path, (*ReplicaFile).resolve) }

// LoadSigner reads a signer's configuration file and the files that it names.
func LoadSigner(path string) (*Signer, error) { return loadTOML(path, (*SignerFile).resolve) }

// Validate checks the fields without reading the files that they name.
func (f *ReplicaFile) Validate() error {
	_, addressesErr := f.PartyAddresses.resolveAddresses()
	_, archiveErr := f.Archive.parseFields()
	return errors.Join(
		f.validateFields(),
		requireField("data_directory", f.DataDirectory),
		validateListenAddress("listen_address", f.ListenAddress),
		validateListenAddress("public_listen_address", f.PublicListenAddress),
		validateOptionalListenAddress("admin_listen_address", f.AdminListenAddress),
		f.validateFilterMemory(),
		addressesErr,
		archiveErr,
	)
}

func (f *ReplicaFile) validateFilterMemory() error {
	if f.FilterMemoryMiB != 0 && f.FilterMemoryMiB < minFilterMemoryMiB {
		return fmt.Errorf("filter_memory_mib is %d, expected at least %d", f.FilterMemoryMiB, minFilterMemoryMiB)
	}
	return nil
}

func (f *ReplicaFile) resolve(base baseDirectory) (*Replica, error) {
	if err := f.Validate(); err != nil {
		return nil, err
	}
	overrides, err := f.PartyAddresses.resolveAddresses()
	if err != nil {
		return nil, err
	}
	genesis, party, secrets, err := f.loadIdentity(base, RoleReplica)
	if err != nil {
		return nil, err
	}
	defer secrets.Clear()
	replica := &Replica{
		Membership: genesis, Party: party, ReplicaKey: secrets.GetPrivateKey(), CosignerKey: secrets.GetCosignerKey(),
		DataDirectory: base.resolvePath(f.DataDirectory), ListenAddress: f.ListenAddress,
		PublicListenAddress: f.PublicListenAddress, AdminListenAddress: f.AdminListenAddress,
		PublicBandwidth: PublicBandwidth{cmp.Or(f.BulkMbit, defaultPublicMbit), cmp.Or(f.ProofMbit, defaultPublicMbit)},
		FilterBytes:     uint64(f.FilterMemoryMiB) << 20,
		overrides:       overrides,
	}
	if replica.Archive, err = f.Archive.resolve(base, replica.DataDirectory); err != nil {
		return nil, err
	}
	latest, err := loadEpochs(replica.DataDirectory, genesis)
	if err != nil {
		return nil, err
	}
	return replica.WithMembership(latest), nil
}

// Validate checks the fields without reading the files that they name.
func (f *SignerFile) Validate() error {
	return errors.Join(
		f.validateFields(),
		validateDialAddress("replica_address", f.ReplicaAddress),
		validateOptionalListenAddress("admin_listen_address", f.AdminListenAddress),
	)
}

func (f *SignerFile) resolve(base baseDirectory) (*Signer, error) {
	if err := f.Validate(); err != nil {
		return nil, err
	}
	genesis, party, secrets, err := f.loadIdentity(base, RoleSigner)
	if err != nil {
		return nil, err
	}
	defer secrets.Clear()
	return &Signer{
		Membership: genesis, Party: party, SignerKey: secrets.GetPrivateKey(), EncryptionKey: secrets.GetEncryptionKey(),
		ReplicaAddress: f.ReplicaAddress, AdminListenAddress: f.AdminListenAddress,
	}, nil
}

func (f *IdentityFields) validateFields() error {
	return errors.Join(
		checkVersion(f.Version),
		requireField("genesis_file", f.GenesisFile),
		requireField("genesis_fingerprint", f.GenesisFingerprint),
		requireField("secret_file", f.SecretFile),
	)
}

func (f *IdentityFields) loadIdentity(base baseDirectory, role Role) (*protocol.Membership, protocol.PartyID, *Secrets, error) {
	genesis, err := LoadConfirmedGenesis(base.resolvePath(f.GenesisFile), f.GenesisFingerprint)
	if err != nil {
		return nil, 0, nil, prefixError("genesis_file", err)
	}
	secrets, err := LoadSecrets(base.resolvePath(f.SecretFile), base.resolvePath(f.PassphraseFile), role)
	if err != nil {
		return nil, 0, nil, prefixError("secret_file", err)
	}
	party, err := secrets.FindParty(genesis)
	if err != nil && protocol.PartyID(f.Party).IsValid() {
		return genesis, protocol.PartyID(f.Party), secrets, nil
	}
	return genesis, party, secrets, prefixError("secret_file", err)
}

// FindParty returns the party for which latest, or an epoch before it, lists all keys of s.
func (s *Secrets) FindParty(latest *protocol.Membership) (protocol.PartyID, error) {
	for membership := latest; membership != nil; membership = membership.Previous {
		if id, found := s.findListing(membership); found {
			return id, nil
		}
	}
	return 0, fmt.Errorf("no party of %s has the keys of this %s", latest.Origin, s.Role)
}

// FindCurrentParty is like FindParty, but fails for keys that latest has retired.
func (s *Secrets) FindCurrentParty(latest *protocol.Membership) (protocol.PartyID, error) {
	id, err := s.FindParty(latest)
	if _, isCurrent := s.findListing(latest); err == nil && !isCurrent {
		return 0, fmt.Errorf("this %s secret of %s is retired; expected the one of epoch %d", s.Role, id, latest.Epoch)
	}
	return id, err
}

func (s *Secrets) findListing(membership *protocol.Membership) (protocol.PartyID, bool) {
	publicKey := s.GetPublicKey()
	for _, id := range protocol.AllParties.ListMembers() {
		party := membership.GetParty(id)
		switch {
		case s.Role == RoleReplica && party.ReplicaKey.Equal(publicKey) && party.CosignerKey.Equal(s.GetCosignerKey().Public()),
			s.Role == RoleSigner && party.SignerKey.Equal(publicKey) && bytes.Equal(party.EncryptionKey, s.GetEncryptionKey().PublicKey().Bytes()),
			s.Role == RoleOperator && party.OperatorKey.Equal(publicKey):
			return id, true
		}
	}
	return 0, false
}
