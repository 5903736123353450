package dkg

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

const (
	messageContext = "custody/ceremony/v1"
	keyCountSize   = 2

	headerSize = 78
	// signedHeaderSize is the offset of the payload in a message's body.
	signedHeaderSize = headerSize + ed25519.SignatureSize
)

// Header is the signed, public part of a message. It is encoded field by field,
// big-endian. Fields that a type does not use are zero.
type Header struct {
	Version    uint8
	Type       EntryType
	Sender     protocol.PartyID
	CeremonyID uint64
	Context    protocol.Digest
	// Subject is the dealer of a complaint, or the accuser of an answer.
	Subject protocol.PartyID
	// Round and Dealers name the selection that an acknowledgement accepts.
	Round   uint8
	Dealers protocol.PartySet
	// Digest covers the payload. In a complaint it is the digest of the dealing.
	Digest protocol.Digest
}

// Message is a party's dealing, complaint, answer or acknowledgement. Its body
// is the header, the signature by the sender's SignerKey, and the payload.
type Message struct {
	Header
	// Payload is empty in a complaint. It is optional in an acknowledgement that
	// follows the activation.
	Payload []byte

	signedHeader []byte
	// signerKey is the key that the signature is valid under.
	signerKey ed25519.PublicKey
}

// SignMessage returns the body of a message. It sets header.Version and, if
// there is a payload, header.Digest.
func SignMessage(membership *protocol.Membership, signerKey ed25519.PrivateKey, header Header, payload []byte) []byte {
	header.Version = formatVersion
	if len(payload) > 0 {
		header.Digest = hashPayload(header.Type, payload)
	}
	encoded := appendFields(nil, header)
	signature := ed25519.Sign(signerKey, protocol.BuildSigningInput(messageContext, membership.ClusterID(), encoded))
	return slices.Concat(encoded, signature, payload)
}

// ParseMessage checks the format, the signature and the digest of body, which
// the result aliases. It does no curve arithmetic on the payload. If membership is
// pending, the sender may also be of the epoch before it.
func ParseMessage(membership *protocol.Membership, body []byte) (*Message, error) {
	m, err := parseSignedHeader(membership, body)
	if err != nil {
		return nil, err
	}
	payload := body[signedHeaderSize:]
	if len(payload) == 0 && (m.Type == TypeComplaint || m.Type == TypeAcknowledgement) {
		return m, nil
	}
	if err := m.setPayload(payload); err != nil {
		return nil, err
	}
	return m, nil
}

// parseSignedHeader parses the first signedHeaderSize bytes of data.
func parseSignedHeader(membership *protocol.Membership, data []byte) (*Message, error) {
	if len(data) < signedHeaderSize {
		return nil, fmt.Errorf("ceremony message has %d bytes, expected at least %d", len(data), signedHeaderSize)
	}
	m := &Message{signedHeader: data[:signedHeaderSize]}
	if _, err := binary.Decode(data, binary.BigEndian, &m.Header); err != nil {
		return nil, fmt.Errorf("decode ceremony message: %w", err)
	}
	if err := m.validateFields(); err != nil {
		return nil, err
	}
	input := protocol.BuildSigningInput(messageContext, membership.ClusterID(), data[:headerSize])
	m.signerKey = membership.GetParty(m.Sender).SignerKey
	if !ed25519.Verify(m.signerKey, input, data[headerSize:signedHeaderSize]) {
		if membership.IsPending() {
			return parseSignedHeader(membership.Previous, data)
		}
		return nil, fmt.Errorf("%v of %v has an invalid signature", m.Type, m.Sender)
	}
	return m, nil
}

func (m *Message) isSignedIn(membership *protocol.Membership) bool {
	return m.signerKey.Equal(membership.GetParty(m.Sender).SignerKey)
}

func (h *Header) validateFields() error {
	if h.Version != formatVersion {
		return fmt.Errorf("ceremony message has version %d, expected %d", h.Version, formatVersion)
	}
	if !h.Type.isMessage() || !h.Sender.IsValid() {
		return fmt.Errorf("ceremony message has type %d and sender %d, expected a message type and a party", h.Type, h.Sender)
	}
	isSubjectValid := h.Subject == 0
	if h.Type == TypeComplaint || h.Type == TypeAnswer {
		isSubjectValid = h.Subject.IsValid()
	}
	if !isSubjectValid {
		return fmt.Errorf("%v of %v has invalid subject %d", h.Type, h.Sender, h.Subject)
	}
	if h.Type != TypeAcknowledgement && (h.Round != 0 || h.Dealers != 0) {
		return fmt.Errorf("%v of %v has round %d and dealers %d, expected zero", h.Type, h.Sender, h.Round, h.Dealers)
	}
	return nil
}

func (m *Message) setPayload(payload []byte) error {
	if m.Type == TypeComplaint || len(payload) == 0 || hashPayload(m.Type, payload) != m.Digest {
		return fmt.Errorf("%v of %v has a payload of %d bytes that does not match its header", m.Type, m.Sender, len(payload))
	}
	m.Payload = payload
	return nil
}

func hashPayload(messageType EntryType, payload []byte) protocol.Digest {
	if messageType != TypeAcknowledgement {
		return sha256.Sum256(payload)
	}
	publicKeys, commitments := splitResult(payload)
	return hashResult(publicKeys, sha256.Sum256(commitments))
}

// The payload of an acknowledgement is the ceremony's result: the key count (2),
// all public keys, then the commitments of all keys.
func encodeResult(keys []frost.GroupKey) []byte {
	result := binary.BigEndian.AppendUint16(nil, uint16(len(keys)))
	for i := range keys {
		result = append(result, keys[i].PublicKey[:]...)
	}
	for i := range keys {
		result = append(result, keys[i].Commitments...)
	}
	return result
}

// splitResult accepts any input. If result is too short for its key count, it
// returns all of result as commitments.
func splitResult(result []byte) (publicKeys, commitments []byte) {
	if len(result) >= keyCountSize {
		end := keyCountSize + int(binary.BigEndian.Uint16(result))*curve.CompressedSize
		if end <= len(result) {
			return result[keyCountSize:end], result[end:]
		}
	}
	return nil, result
}

// hashResult hashes in two steps, so that the public keys in an activation entry
// can be checked against the acknowledgements without the attachment.
func hashResult(publicKeys []byte, commitmentsDigest protocol.Digest) protocol.Digest {
	return sha256.Sum256(slices.Concat(commitmentsDigest[:], publicKeys))
}

// decodeGroupKeys returns keys that alias commitments. The caller has checked both sizes.
func (c *Ceremony) decodeGroupKeys(publicKeys, commitments []byte) []frost.GroupKey {
	keys, size := make([]frost.GroupKey, c.GetKeyCount()), c.getKeyCommitmentsSize()
	for i := range keys {
		keys[i] = frost.GroupKey{PublicKey: [32]byte(publicKeys[i*curve.CompressedSize:]), Commitments: commitments[i*size:][:size:size]}
	}
	return keys
}

// checkMessage checks that m belongs to c, its sender and, if it has a payload, its size.
func (c *Ceremony) checkMessage(dealers *protocol.Membership, m *Message) error {
	senders := dealers
	if m.Type == TypeComplaint || m.Type == TypeAcknowledgement {
		senders = c.GetRecipients(dealers)
	}
	if !m.isSignedIn(senders) || m.Subject == m.Sender && c.Resharing == nil {
		return fmt.Errorf("%v of %v is signed in another epoch, or has its sender as subject", m.Type, m.Sender)
	}
	if m.Context != c.Context {
		return fmt.Errorf("%v of %v has context %v, but ceremony %d has %v", m.Type, m.Sender, m.Context, c.ID, c.Context)
	}
	if len(m.Payload) == 0 {
		return nil
	}
	if expected := c.getPayloadSize(m.Type); len(m.Payload) != expected {
		return fmt.Errorf("%v of %v has a payload of %d bytes, expected %d", m.Type, m.Sender, len(m.Payload), expected)
	}
	if m.Type == TypeAcknowledgement && int(binary.BigEndian.Uint16(m.Payload)) != c.GetKeyCount() {
		return fmt.Errorf("%v of %v has %d keys, expected %d", m.Type, m.Sender, binary.BigEndian.Uint16(m.Payload), c.GetKeyCount())
	}
	return nil
}
