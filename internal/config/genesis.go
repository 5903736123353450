package config

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/curve25519"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/epochs"
)

const maxOriginSize = 255

type genesisFile struct {
	Version int    `json:"version"`
	Origin  string `json:"origin"`
	// FirstRules is absent from the file of a cluster that started with the rules of version 4 or earlier.
	FirstRules uint8            `json:"first_rules_version,omitempty"`
	Parties    []protocol.Party `json:"parties"`
	Epochs     []epochs.Proof   `json:"epochs,omitempty"`
}

// MarshalGenesis returns the text of a genesis file, with the proofs of all later epochs.
func MarshalGenesis(genesis *protocol.Membership) []byte {
	return MarshalJSON(genesisFile{FormatVersion, genesis.Origin, genesis.GetEpoch(0).FirstRules, genesis.GetEpoch(0).Parties[:], epochs.ListProofs(genesis)})
}

// ParseGenesis decodes and validates a genesis file. It returns the last epoch that the file proves.
func ParseGenesis(data []byte) (*protocol.Membership, error) {
	file, err := ParseJSON[genesisFile](data)
	if err != nil {
		return nil, err
	}
	if len(file.Parties) != protocol.PartyCount {
		return nil, fmt.Errorf("parties has %d elements, expected %d", len(file.Parties), protocol.PartyCount)
	}
	genesis := &protocol.Membership{Origin: file.Origin, Parties: [protocol.PartyCount]protocol.Party(file.Parties), FirstRules: file.FirstRules}
	if err := ValidateGenesis(genesis); err != nil {
		return nil, err
	}
	return epochs.ExtendMembership(genesis, file.Epochs...)
}

// LoadGenesis reads the genesis file at path.
func LoadGenesis(path string) (*protocol.Membership, error) { return LoadFile(path, ParseGenesis) }

// ValidateGenesis checks the origin and every party, and that no key or address
// occurs twice: a repeated key would let one party count twice in a quorum.
func ValidateGenesis(genesis *protocol.Membership) error {
	if err := ValidateOrigin(genesis.Origin); err != nil {
		return err
	}
	if genesis.FirstRules != 0 {
		if err := protocol.CheckFirstRules(genesis.FirstRules); err != nil {
			return err
		}
	}
	owners := make(map[string]string)
	for _, id := range protocol.AllParties.ListMembers() {
		party := genesis.GetParty(id)
		if err := ValidateParty(party); err != nil {
			return fmt.Errorf("%s: %w", id, err)
		}
		for _, field := range listPartyFields(party) {
			name := fmt.Sprintf("%s of %s", field.name, id)
			if owner, found := owners[string(field.value)]; found {
				return fmt.Errorf("%s equals %s, expected distinct values", name, owner)
			}
			owners[string(field.value)] = name
		}
	}
	return nil
}

// ValidateOrigin checks that origin can name a signed-note key.
func ValidateOrigin(origin string) error {
	if origin == "" || len(origin) > maxOriginSize || !protocol.IsPrintableToken(origin) || strings.Contains(origin, "+") || strings.Contains(origin, "://") {
		return fmt.Errorf("origin is %q, expected a URL without scheme: 1 to %d printable ASCII characters other than space and +", origin, maxOriginSize)
	}
	return nil
}

// ValidateParty checks the keys and addresses of one party.
func ValidateParty(party *protocol.Party) error {
	// Any scalar serves: X25519 fails if the point has the wrong size or a low order.
	_, encryptionKeyErr := curve25519.X25519(curve25519.Basepoint, party.EncryptionKey)
	return errors.Join(
		validatePublicKey("replica_key", party.ReplicaKey),
		validatePublicKey("cosigner_key", party.CosignerKey),
		validatePublicKey("signer_key", party.SignerKey),
		prefixError("encryption_key", encryptionKeyErr),
		validatePublicKey("operator_key", party.OperatorKey),
		validateDialAddress("address", party.Address),
		validatePublicURL(party.PublicURL),
	)
}

// validatePublicKey rejects non-canonical encodings, and the low-order points
// for which anyone can forge a signature.
func validatePublicKey(field string, key []byte) error {
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil || !bytes.Equal(point.Bytes(), key) {
		return fmt.Errorf("%s is %x, expected a canonical 32-byte Ed25519 public key", field, key)
	}
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("%s is the low-order point %x", field, key)
	}
	return nil
}

type partyField struct {
	name  string
	value []byte
}

func listPartyFields(party *protocol.Party) []partyField {
	return []partyField{
		{"replica_key", party.ReplicaKey}, {"cosigner_key", party.CosignerKey}, {"signer_key", party.SignerKey},
		{"encryption_key", party.EncryptionKey}, {"operator_key", party.OperatorKey},
		{"address", []byte(party.Address)}, {"public_url", []byte(party.PublicURL)},
	}
}

// AppendParty appends an injective encoding of all fields of party to dst.
func AppendParty(dst []byte, party *protocol.Party) []byte {
	for _, field := range listPartyFields(party) {
		dst = append(binary.BigEndian.AppendUint32(dst, uint32(len(field.value))), field.value...)
	}
	return dst
}

// ComputeFingerprint returns the SHA-256 hash of the whole genesis, addresses
// included, as eight groups of eight hexadecimal digits.
func ComputeFingerprint(genesis *protocol.Membership) string {
	genesis = genesis.GetEpoch(0)
	var parties []byte
	for i := range genesis.Parties {
		parties = AppendParty(parties, &genesis.Parties[i])
	}
	digest := sha256.Sum256(protocol.BuildSigningInput("custody/genesis-fingerprint/v1", genesis.ClusterID(), parties))
	var groups []string
	for offset := 0; offset < len(digest); offset += 4 {
		groups = append(groups, hex.EncodeToString(digest[offset:offset+4]))
	}
	return strings.Join(groups, "-")
}

// LoadConfirmedGenesis reads the genesis file at path and checks that it has
// the expected fingerprint, ignoring letter case, hyphens and spaces.
func LoadConfirmedGenesis(path, expected string) (*protocol.Membership, error) {
	genesis, err := LoadGenesis(path)
	if err != nil {
		return nil, err
	}
	separators := strings.NewReplacer("-", "", " ", "")
	if actual := ComputeFingerprint(genesis); !strings.EqualFold(separators.Replace(actual), separators.Replace(expected)) {
		return nil, fmt.Errorf("%s has fingerprint %s, expected %q", path, actual, expected)
	}
	return genesis, nil
}
