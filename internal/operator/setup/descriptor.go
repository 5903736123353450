package setup

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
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
	// Epoch is the only epoch that the descriptor can start, or 0 for any.
	Epoch uint32 `json:"epoch,omitempty"`
	// ReplicaProof and SignerProof prove possession of the keys of those roles. A key
	// that the party already has needs none.
	ReplicaProof []byte `json:"replica_proof,omitempty"`
	SignerProof  []byte `json:"signer_proof,omitempty"`
	Signature    []byte `json:"signature"`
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
	// Current, if set, is the membership that the descriptor changes. It supplies the
	// empty fields above, and the server keys that the descriptor's directory lacks.
	Current *protocol.Membership
}

// BuildDescriptor returns a signed descriptor from replica.pub, signer.pub and
// operator.key in directory. It needs no other secret.
func BuildDescriptor(directory string, options DescriptorOptions) (*Descriptor, error) {
	operatorDirectory := directory
	if !hasRole(directory, config.RoleOperator) {
		operatorDirectory = cmp.Or(options.KeepFrom, directory)
	}
	operator, err := config.LoadSecrets(GetSecretPath(operatorDirectory, config.RoleOperator), options.PassphraseFile, config.RoleOperator)
	if err != nil {
		return nil, err
	}
	defer operator.Clear()
	descriptor := &Descriptor{Version: config.FormatVersion, Origin: options.Origin, ID: options.ID}
	if options.Current != nil {
		if err := descriptor.copyCurrentParty(options.Current, operator); err != nil {
			return nil, err
		}
	}
	descriptor.OperatorKey = operator.GetPublicKey()
	descriptor.Address, descriptor.PublicURL = cmp.Or(options.Address, descriptor.Address), cmp.Or(options.PublicURL, descriptor.PublicURL)
	for _, role := range []config.Role{config.RoleReplica, config.RoleSigner} {
		if hasRole(directory, role) {
			err = errors.Join(err, descriptor.loadKeys(directory, role))
		} else if options.Current == nil {
			err = errors.Join(err, descriptor.loadKeys(cmp.Or(options.KeepFrom, directory), role))
		}
	}
	if err != nil {
		return nil, err
	}
	if err := descriptor.validateFields(); err != nil {
		return nil, err
	}
	descriptor.Signature = ed25519.Sign(operator.GetPrivateKey(), descriptor.buildSigningInput())
	return descriptor, nil
}

func hasRole(directory string, role config.Role) bool {
	return checkAbsent(GetPublicKeyPath(directory, role), GetSecretPath(directory, role)) != nil
}

// copyCurrentParty finds the party by its operator key, unless d has an ID.
func (d *Descriptor) copyCurrentParty(current *protocol.Membership, operator *config.Secrets) (err error) {
	if d.ID == 0 {
		if d.ID, err = operator.FindCurrentParty(current); err != nil {
			return fmt.Errorf("%w; for a new operator key, pass --party", err)
		}
	}
	if !d.ID.IsValid() {
		return d.validateFields()
	}
	d.Origin, d.Epoch, d.Party = cmp.Or(d.Origin, current.Origin), current.Epoch+1, *current.GetParty(d.ID)
	return nil
}

func (d *Descriptor) loadKeys(directory string, role config.Role) error {
	keys, err := config.LoadFile(GetPublicKeyPath(directory, role), config.ParseJSON[publicKeys])
	if err != nil {
		return err
	}
	if role == config.RoleReplica {
		d.ReplicaKey, d.CosignerKey, d.ReplicaProof = keys.ReplicaKey, keys.CosignerKey, keys.Proof
	} else {
		d.SignerKey, d.EncryptionKey, d.SignerProof = keys.SignerKey, keys.EncryptionKey, keys.Proof
	}
	return nil
}

// checkPossession requires a proof of each role whose keys are not those of previous.
func (d *Descriptor) checkPossession(previous *protocol.Party) error {
	replicaInput, signerInput := buildPossessionInput(d.ReplicaKey, d.CosignerKey), buildPossessionInput(d.SignerKey, d.EncryptionKey)
	var role config.Role
	switch {
	case !bytes.Equal(replicaInput, buildPossessionInput(previous.ReplicaKey, previous.CosignerKey)) && !verifyPossession(d.ReplicaProof, replicaInput, d.ReplicaKey, d.CosignerKey):
		role = config.RoleReplica
	case !bytes.Equal(signerInput, buildPossessionInput(previous.SignerKey, previous.EncryptionKey)) && !verifyPossession(d.SignerProof, signerInput, d.SignerKey):
		role = config.RoleSigner
	default:
		return nil
	}
	return fmt.Errorf("the descriptor of %s does not prove possession of its new %s keys; %s.pub must be as this version's `custody setup secrets` wrote it", d.ID, role, role)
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
	payload = config.AppendParty(payload, &d.Party)
	if d.Epoch > 0 {
		payload = binary.BigEndian.AppendUint32(payload, d.Epoch)
	}
	return protocol.BuildSigningInput(descriptorContext, protocol.Digest{}, payload)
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

// BuildGenesis combines one verified descriptor of each party, in any order. The cluster starts with the newest rules.
func BuildGenesis(descriptors []*Descriptor) (*protocol.Membership, error) {
	genesis := &protocol.Membership{FirstRules: protocol.MaxBlockVersion}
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
	if err := cmp.Or(config.ValidateGenesis(genesis), governance.CheckPartyKeys(&genesis.Parties)); err != nil {
		return nil, err
	}
	return genesis, nil
}
