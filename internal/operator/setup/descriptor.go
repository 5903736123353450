package setup

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
)

const descriptorContext = "custody/descriptor/v1"

// Descriptor is what a party publishes about itself. Its operator key signs it,
// so that a change in transit needs a change of that key.
type Descriptor struct {
	Version int              `json:"version"`
	Origin  string           `json:"origin"`
	ID      protocol.PartyID `json:"party"`
	protocol.Party
	Signature []byte `json:"signature"`
}

// DescriptorOptions are the values that a party chooses or agrees on.
type DescriptorOptions struct {
	Origin             string
	ID                 protocol.PartyID
	Address, PublicURL string
	// PassphraseFile decrypts operator.key; see config.ReadPassphrase.
	PassphraseFile string
	// KeepFrom, if set, is a directory with the files of the roles whose keys do not change.
	KeepFrom string
}

// BuildDescriptor returns a signed descriptor from replica.pub, signer.pub and
// operator.key in directory. It needs no other secret.
func BuildDescriptor(directory string, options DescriptorOptions) (*Descriptor, error) {
	findDirectory := func(role config.Role) string {
		if options.KeepFrom != "" && checkAbsent(GetPublicKeyPath(directory, role), GetSecretPath(directory, role)) == nil {
			return options.KeepFrom
		}
		return directory
	}
	replicaKeys, err := config.LoadFile(GetPublicKeyPath(findDirectory(config.RoleReplica), config.RoleReplica), config.ParseJSON[replicaPublicKeys])
	if err != nil {
		return nil, err
	}
	signerKeys, err := config.LoadFile(GetPublicKeyPath(findDirectory(config.RoleSigner), config.RoleSigner), config.ParseJSON[signerPublicKeys])
	if err != nil {
		return nil, err
	}
	operator, err := config.LoadSecrets(GetSecretPath(findDirectory(config.RoleOperator), config.RoleOperator), options.PassphraseFile, config.RoleOperator)
	if err != nil {
		return nil, err
	}
	defer operator.Clear()
	descriptor := &Descriptor{Version: config.FormatVersion, Origin: options.Origin, ID: options.ID, Party: protocol.Party{
		ReplicaKey: replicaKeys.ReplicaKey, CosignerKey: replicaKeys.CosignerKey,
		SignerKey: signerKeys.SignerKey, EncryptionKey: signerKeys.EncryptionKey,
		OperatorKey: operator.GetPublicKey(), Address: options.Address, PublicURL: options.PublicURL,
	}}
	if err := descriptor.validateFields(); err != nil {
		return nil, err
	}
	descriptor.Signature = ed25519.Sign(operator.GetPrivateKey(), descriptor.buildSigningInput())
	return descriptor, nil
}

// ParseDescriptor decodes a descriptor and verifies its signature.
func ParseDescriptor(data []byte) (*Descriptor, error) {
	descriptor, err := config.ParseJSON[Descriptor](data)
	if err != nil {
		return nil, err
	}
	if err := descriptor.validateFields(); err != nil {
		return nil, err
	}
	if !ed25519.Verify(descriptor.OperatorKey, descriptor.buildSigningInput(), descriptor.Signature) {
		return nil, errors.New("signature is invalid: the descriptor was changed after its operator signed it")
	}
	return descriptor, nil
}

func (d *Descriptor) validateFields() error {
	if !d.ID.IsValid() {
		return fmt.Errorf("party is %d, expected 1 to %d", uint8(d.ID), protocol.PartyCount)
	}
	return errors.Join(config.ValidateOrigin(d.Origin), config.ValidateParty(&d.Party))
}

// buildSigningInput uses the zero cluster ID, since no cluster exists yet.
func (d *Descriptor) buildSigningInput() []byte {
	payload := append([]byte{byte(d.ID), byte(len(d.Origin))}, d.Origin...)
	return protocol.BuildSigningInput(descriptorContext, protocol.Digest{}, config.AppendParty(payload, &d.Party))
}

// CheckIncluded returns an error unless genesis contains d unchanged.
func (d *Descriptor) CheckIncluded(genesis *protocol.Membership) error {
	if genesis.Origin != d.Origin {
		return fmt.Errorf("genesis has origin %q, but the descriptor of %s has %q", genesis.Origin, d.ID, d.Origin)
	}
	if !bytes.Equal(config.AppendParty(nil, genesis.GetParty(d.ID)), config.AppendParty(nil, &d.Party)) {
		return fmt.Errorf("genesis has keys or addresses for %s that differ from its descriptor", d.ID)
	}
	return nil
}

// BuildGenesis combines one verified descriptor of each party, in any order.
func BuildGenesis(descriptors []*Descriptor) (*protocol.Membership, error) {
	genesis := new(protocol.Membership)
	if len(descriptors) > 0 {
		genesis.Origin = descriptors[0].Origin
	}
	assigned, err := assignSeats(genesis, descriptors)
	if err != nil {
		return nil, err
	}
	if missing := protocol.AllParties &^ assigned; missing != 0 {
		return nil, fmt.Errorf("no descriptor describes %s", missing)
	}
	if err := config.ValidateGenesis(genesis); err != nil {
		return nil, err
	}
	return genesis, nil
}
