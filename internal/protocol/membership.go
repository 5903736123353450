package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/receipt"
)

const (
	identityVersion = 1
	// identityVersionWithRules is that of a genesis with FirstRules, which follows the keys.
	identityVersionWithRules = 2
	publicKeySize            = 32
)

// Party holds the public keys and addresses of one party.
type Party struct {
	// ReplicaKey authenticates the replica's TLS connections and its votes.
	ReplicaKey ed25519.PublicKey `json:"replica_key"`
	// CosignerKey signs checkpoints. The replica holds its private key.
	CosignerKey ed25519.PublicKey `json:"cosigner_key"`
	// SignerKey authenticates the signers' TLS connections and ceremony messages.
	SignerKey ed25519.PublicKey `json:"signer_key"`
	// EncryptionKey is the signers' X25519 key, to which shares are encrypted.
	EncryptionKey []byte `json:"encryption_key"`
	// OperatorKey approves governance operations.
	OperatorKey ed25519.PublicKey `json:"operator_key"`
	// Address is the host and port of the replica's mutual TLS listener.
	Address string `json:"address"`
	// PublicURL is the base URL of the party's public log API.
	PublicURL string `json:"public_url"`
}

// Parties holds party i at index i-1.
type Parties [PartyCount]Party

// Membership is the parties of one epoch, linked to all earlier epochs. It must not
// be modified once it is shared.
type Membership struct {
	// Origin is the log's checkpoint origin and the name of the log key.
	Origin  string
	Parties Parties
	// FirstRules is the version of the first block, or 0 for MinProposedBlockVersion. Only a genesis has it.
	FirstRules uint8

	// The remaining fields are zero in the genesis.
	Epoch    uint32
	Previous *Membership
	// Switch and Entry, the epoch entry, are zero while the membership is pending.
	Switch Switch
	Entry  []byte
	// Proof places Entry under a checkpoint of the previous epoch. It is zero
	// in the replicated state.
	Proof receipt.Proof
}

// GetParty returns the party with the valid id.
func (m *Membership) GetParty(id PartyID) *Party { return &m.Parties[id-1] }

// FindReplica returns the party whose ReplicaKey is key.
func (m *Membership) FindReplica(key ed25519.PublicKey) (PartyID, bool) {
	for _, id := range AllParties.ListMembers() {
		if m.GetParty(id).ReplicaKey.Equal(key) {
			return id, true
		}
	}
	return 0, false
}

// listKeyFields returns the party's keys in their encoding order.
func (p *Party) listKeyFields() []*[]byte {
	return []*[]byte{
		(*[]byte)(&p.ReplicaKey), (*[]byte)(&p.CosignerKey), (*[]byte)(&p.SignerKey),
		&p.EncryptionKey, (*[]byte)(&p.OperatorKey),
	}
}

// ListKeys returns the party's five public keys.
func (p *Party) ListKeys() (keys [][]byte) {
	for _, key := range p.listKeyFields() {
		keys = append(keys, *key)
	}
	return keys
}

// MarshalIdentity encodes the origin and all public keys. It omits addresses,
// so that a party can move without changing the cluster ID. The origin must be
// at most 255 bytes long.
func (m *Membership) MarshalIdentity() []byte {
	identity := append([]byte{identityVersion, byte(len(m.Origin))}, m.Origin...)
	for i := range m.Parties {
		for _, key := range m.Parties[i].listKeyFields() {
			identity = append(identity, *key...)
		}
	}
	return identity
}

// MarshalGenesisIdentity returns the identity of epoch 0 with its FirstRules, which entry 0 and the cluster ID cover.
func (m *Membership) MarshalGenesisIdentity() []byte {
	genesis := m.GetEpoch(0)
	identity := genesis.MarshalIdentity()
	if genesis.FirstRules == 0 {
		return identity
	}
	identity[0] = identityVersionWithRules
	return append(identity, genesis.FirstRules)
}

// GetFirstRules returns the lowest version of a block that a party of this cluster proposes or notarizes.
func (m *Membership) GetFirstRules() uint8 {
	return max(m.GetEpoch(0).FirstRules, MinProposedBlockVersion)
}

// CheckFirstRules returns an error unless a genesis can have blockVersion as its FirstRules.
func CheckFirstRules(blockVersion uint8) error {
	switch {
	case blockVersion > MaxBlockVersion:
		return fmt.Errorf("the cluster starts with %w", &UnknownRulesError{blockVersion})
	case blockVersion < BlockVersion6:
		return fmt.Errorf("the genesis names the rules of version %d, expected at least %d", blockVersion, BlockVersion6)
	}
	return nil
}

// ParseIdentity decodes the output of MarshalIdentity or MarshalGenesisIdentity into a Genesis without
// addresses. The result aliases identity.
func ParseIdentity(identity []byte) (*Membership, error) {
	input := cryptobyte.String(identity)
	var version uint8
	var origin cryptobyte.String
	if !input.ReadUint8(&version) || !input.ReadUint8LengthPrefixed(&origin) {
		return nil, errors.New("cluster identity is truncated")
	}
	if version != identityVersion && version != identityVersionWithRules {
		return nil, fmt.Errorf("cluster identity has version %d, expected %d or %d", version, identityVersion, identityVersionWithRules)
	}
	genesis := &Membership{Origin: string(origin)}
	for i := range genesis.Parties {
		for _, key := range genesis.Parties[i].listKeyFields() {
			if !input.ReadBytes(key, publicKeySize) {
				return nil, fmt.Errorf("cluster identity is truncated in the keys of party %d", i+1)
			}
		}
	}
	if version == identityVersionWithRules {
		if !input.ReadUint8(&genesis.FirstRules) {
			return nil, errors.New("cluster identity is truncated after the keys")
		}
		if err := CheckFirstRules(genesis.FirstRules); err != nil {
			return nil, err
		}
	}
	if !input.Empty() {
		return nil, fmt.Errorf("cluster identity has %d trailing bytes", len(input))
	}
	return genesis, nil
}

// ClusterID returns the hash of the genesis's identity. Every signature in the
// internal protocols covers it, so that none is valid in another cluster.
func (m *Membership) ClusterID() Digest { return sha256.Sum256(m.MarshalGenesisIdentity()) }

// ComputeKeysDigest returns the hash of MarshalIdentity. It changes with each refresh.
func (m *Membership) ComputeKeysDigest() Digest { return sha256.Sum256(m.MarshalIdentity()) }

// BuildSigningInput returns the bytes that an Ed25519 key signs for payload:
// the context string, a zero byte, the cluster ID and the payload. Each kind of
// signature has its own context, of the form "custody/<kind>/v1".
func BuildSigningInput(context string, clusterID Digest, payload []byte) []byte {
	input := make([]byte, 0, len(context)+1+len(clusterID)+len(payload))
	input = append(append(input, context...), 0)
	return append(append(input, clusterID[:]...), payload...)
}
