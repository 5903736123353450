package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/sha2"
)

// Limits of one envelope.
const (
	MaxEnvelopeSize     = 2 << 20
	MaxEnvelopeRequests = 2048
	// MaxEnvelopeLifetime bounds not_after minus the time of the envelope's block.
	MaxEnvelopeLifetime = 30 * time.Second
	// DefaultEnvelopeLifetime leaves 15 seconds for clock skew below the maximum.
	DefaultEnvelopeLifetime = 15 * time.Second
	// EnvelopeHeaderSize is the offset of Body in an envelope's bytes.
	EnvelopeHeaderSize = 10
)

const (
	envelopeVersion = 1
	// seededEnvelopeVersion is for KindRequests only.
	seededEnvelopeVersion = 2
	// privateEnvelopeVersion differs from it in its frame, which also packs private payouts, and in its content hash.
	privateEnvelopeVersion = 3
	// approvedEnvelopeVersion has that frame too, and adds approvals.
	approvedEnvelopeVersion = 4

	envelopeNonceSize = 16
	envelopeContext   = "custody/envelope/v1"
)

func hasSeed(version byte) bool {
	return version >= seededEnvelopeVersion && version <= approvedEnvelopeVersion
}

// EnvelopeKind selects the format of an envelope's body.
type EnvelopeKind uint8

// The kinds of envelope.
const (
	KindRequests   EnvelopeKind = 1
	KindGovernance EnvelopeKind = 2
	KindCeremony   EnvelopeKind = 3
	// KindCancellations logs a cancellation of each request ID that is unused.
	KindCancellations EnvelopeKind = 4
	// KindLookups reads request IDs at its position in the order, and logs nothing.
	KindLookups EnvelopeKind = 5
	// KindAllowances reads the spending limits for one key, and logs nothing.
	KindAllowances EnvelopeKind = 6
	// KindKeys logs the activation of each derived key that does not exist yet.
	KindKeys EnvelopeKind = 7
)

// HasSubmitter reports whether a submitter signs envelopes of this kind. The
// bodies of the others carry their own signatures and replay protection.
func (k EnvelopeKind) HasSubmitter() bool {
	return k == KindRequests || k == KindCancellations || k == KindLookups || k == KindAllowances || k == KindKeys
}

// HasRequestIDs is false for the kinds of a submitter whose requests have only a key ID.
func (k EnvelopeKind) HasRequestIDs() bool { return k != KindAllowances && k != KindKeys }

func (k EnvelopeKind) getMaxRequests() int {
	if k == KindAllowances {
		return 1
	}
	return MaxEnvelopeRequests
}

// Envelope is the unit that replicas disseminate and order. It is immutable,
// and its slices alias Bytes.
//
// The encoding is version (1), kind (1), not_after_ms (8) and the body. A
// KindRequests body is submitter_id (1 + n), one or more requests, each
// request_id (1 + n), key_id (1 + n) and salt ‖ message (2 + n), and the
// submitter's signature (64). A submitter's other kinds have a random nonce (16)
// after submitter_id, so that no call gets the outcome of an earlier one. Their
// requests have only the fields that Request describes. Versions 2 to 4 have a seed (32)
// after submitter_id, from which all its salts derive. Version 4 has its approvals (n) and
// their size (4) between the last request and the signature.
type Envelope struct {
	Bytes []byte
	// Frame is what is sent and stored in place of Bytes. It depends on Bytes alone,
	// and is never longer.
	Frame []byte
	// Digest covers all of Bytes, including the signature, so that a copy with
	// an invalid signature cannot be mistaken for the original.
	Digest     Digest
	Kind       EnvelopeKind
	NotAfterMS uint64
	Body       []byte

	// SubmitterID and Requests are set only if Kind.HasSubmitter.
	SubmitterID string
	Requests    []Request
	// commitments is nil unless the content hash covers them.
	commitments [][sha256.Size]byte
	// Approvals is the section that package approval reads. Nothing here checks its content.
	Approvals []byte

	contentHash [32]byte
	signature   []byte
}

// ParseEnvelope checks the format and limits of data, which the caller must not
// modify afterwards. It does not verify any signature.
func ParseEnvelope(data []byte) (*Envelope, error) {
	envelope, err := ParseEnvelopeWithoutFrame(data)
	if err != nil {
		return nil, err
	}
	envelope.Frame = envelope.encodeFrame()
	return envelope, nil
}

// ParseEnvelopeWithoutFrame is ParseEnvelope for an envelope that will be neither sent
// nor stored. It leaves Frame nil.
func ParseEnvelopeWithoutFrame(data []byte) (*Envelope, error) {
	envelope, err := parseHeader(data)
	if err != nil {
		return nil, err
	}
	switch {
	case envelope.Kind.HasSubmitter():
		if len(envelope.Body) <= ed25519.SignatureSize {
			return nil, errors.New("envelope is too short for a signature")
		}
		content, err := envelope.cutApprovals(data[:len(data)-ed25519.SignatureSize])
		if err == nil {
			err = envelope.parseRequests(content)
		}
		if err != nil {
			return nil, err
		}
	case envelope.Kind != KindGovernance && envelope.Kind != KindCeremony:
		return nil, fmt.Errorf("envelope has unknown kind %d", envelope.Kind)
	}
	envelope.computeDigests()
	return envelope, nil
}

// parseHeader returns an envelope with the fields before Body.
func parseHeader(data []byte) (*Envelope, error) {
	if len(data) <= EnvelopeHeaderSize || len(data) > MaxEnvelopeSize {
		return nil, fmt.Errorf("envelope has %d bytes, expected %d to %d", len(data), EnvelopeHeaderSize+1, MaxEnvelopeSize)
	}
	if data[0] != envelopeVersion && (!hasSeed(data[0]) || EnvelopeKind(data[1]) != KindRequests) {
		return nil, fmt.Errorf("envelope has version %d, expected %d, or up to %d for requests", data[0], envelopeVersion, approvedEnvelopeVersion)
	}
	return &Envelope{Bytes: data, Kind: EnvelopeKind(data[1]), NotAfterMS: binary.BigEndian.Uint64(data[2:]), Body: data[EnvelopeHeaderSize:]}, nil
}

func (e *Envelope) getMaxRequests() int { return e.Kind.getMaxRequests() }

func (e *Envelope) computeDigests() {
	content := e.Bytes
	if e.Kind.HasSubmitter() {
		content, e.signature = content[:len(content)-ed25519.SignatureSize], content[len(content)-ed25519.SignatureSize:]
	}
	e.contentHash, e.commitments = hashContent(content, e.Requests)
	e.Digest = sha256.Sum256(append(e.contentHash[:], e.signature...))
}

// hashContent returns the hash that a submitter signs. From privateEnvelopeVersion on, each opening in content is replaced
// by its commitment first. Every reader needs those too, and can compute them in parallel, which it cannot for one long input.
// Only the offset and the length of each opening must be set in requests.
func hashContent(content []byte, requests []Request) (contentHash [sha256.Size]byte, commitments [][sha256.Size]byte) {
	if content[0] < privateEnvelopeVersion {
		return sha256.Sum256(content), nil
	}
	commitments = computeCommitments(content, requests)
	const flushSize = 4 << 10
	hash, buffer, offset := sha256.New(), make([]byte, 0, min(len(content), 2*flushSize)), 0
	for position := range requests {
		request := &requests[position]
		buffer = append(append(buffer, content[offset:request.OpeningOffset]...), commitments[position][:]...)
		offset = request.OpeningOffset + len(request.Opening)
		if len(buffer) >= flushSize {
			hash.Write(buffer)
			buffer = buffer[:0]
		}
	}
	hash.Write(buffer)
	hash.Write(content[offset:])
	return [sha256.Size]byte(hash.Sum(buffer[:0])), commitments
}

// ListCommitments returns the SHA-256 of each request's Opening. The caller must not modify them.
func (e *Envelope) ListCommitments() [][sha256.Size]byte {
	if e.commitments != nil {
		return e.commitments
	}
	return computeCommitments(e.Bytes, e.Requests)
}

func computeCommitments(content []byte, requests []Request) [][sha256.Size]byte {
	commitments := make([][sha256.Size]byte, len(requests))
	sha2.Sum256All(commitments, func(input []byte, position int) []byte {
		return append(input, content[requests[position].OpeningOffset:][:len(requests[position].Opening)]...)
	})
	return commitments
}

// GetCommitment is one element of ListCommitments.
func (e *Envelope) GetCommitment(position int) [sha256.Size]byte {
	if e.commitments != nil {
		return e.commitments[position]
	}
	return sha256.Sum256(e.Requests[position].Opening)
}

var errNoRequest = errors.New("envelope has no request")

// parseSubmitter reads the fields of content between the header and the first request. seed
// is nil in a version without one.
func (e *Envelope) parseSubmitter(content []byte) (seed []byte, rest cryptobyte.String, err error) {
	rest = content[EnvelopeHeaderSize:]
	var submitterID cryptobyte.String
	if !rest.ReadUint8LengthPrefixed(&submitterID) ||
		(e.Kind != KindRequests && !rest.Skip(envelopeNonceSize)) ||
		(hasSeed(content[0]) && !rest.ReadBytes(&seed, saltSeedSize)) {
		return nil, nil, errNoRequest
	}
	e.SubmitterID = string(submitterID)
	return seed, rest, ValidateName("submitter_id", e.SubmitterID)
}

func (e *Envelope) parseRequests(content []byte) error {
	seed, input, err := e.parseSubmitter(content)
	if input.Empty() {
		return errNoRequest
	}
	if err != nil {
		return err
	}
	for !input.Empty() {
		if len(e.Requests) == e.getMaxRequests() {
			return fmt.Errorf("envelope has more than %d requests", len(e.Requests))
		}
		var id, keyID, opening cryptobyte.String
		if (e.Kind.HasRequestIDs() && !input.ReadUint8LengthPrefixed(&id)) ||
			(e.Kind != KindLookups && !input.ReadUint8LengthPrefixed(&keyID)) ||
			(e.Kind == KindRequests && !input.ReadUint16LengthPrefixed(&opening)) {
			return fmt.Errorf("request %d is truncated", len(e.Requests))
		}
		request := Request{ID: id, KeyID: keyID, Opening: opening, OpeningOffset: len(content) - len(input) - len(opening)}
		if err := request.validateFields(e.Kind); err != nil {
			return fmt.Errorf("request %d: %w", len(e.Requests), err)
		}
		e.Requests = append(e.Requests, request)
	}
	if seed != nil {
		return checkSalts(seed, e.Requests)
	}
	return nil
}

// VerifySignature reports whether submitterKey signed this envelope for
// the given cluster.
func (e *Envelope) VerifySignature(clusterID Digest, submitterKey ed25519.PublicKey) bool {
	return curve.VerifySignatures([]curve.SignedMessage{e.BuildSignedMessage(clusterID, submitterKey)})[0]
}

// BuildSignedMessage returns what VerifySignature checks, so that a caller can check many envelopes together.
func (e *Envelope) BuildSignedMessage(clusterID Digest, submitterKey ed25519.PublicKey) curve.SignedMessage {
	message := BuildSigningInput(envelopeContext, clusterID, e.contentHash[:])
	return curve.SignedMessage{PublicKey: [ed25519.PublicKeySize]byte(submitterKey), Message: message, Signature: e.signature}
}

// GetRetainedSize returns the memory that Bytes and Frame take together.
func (e *Envelope) GetRetainedSize() int {
	if IsPackedFrame(e.Frame) {
		return len(e.Bytes) + len(e.Frame)
	}
	return len(e.Bytes)
}

// GetMinRulesVersion returns the block version that must be active before a replica accepts the
// envelope, or 0. Until then a party can go back to a program that cannot read it.
func (e *Envelope) GetMinRulesVersion() uint8 {
	if e.Bytes[0] >= privateEnvelopeVersion || e.Kind == KindKeys {
		return BlockVersion5
	}
	return 0
}

// IsValidAt reports whether a block with the given time may include the envelope.
func (e *Envelope) IsValidAt(blockTimeMS uint64) bool {
	return blockTimeMS <= e.NotAfterMS && e.NotAfterMS-blockTimeMS <= uint64(MaxEnvelopeLifetime.Milliseconds())
}

// WrapBody returns the bytes of a KindGovernance or KindCeremony envelope.
func WrapBody(kind EnvelopeKind, notAfter time.Time, body []byte) []byte {
	data := make([]byte, EnvelopeHeaderSize, EnvelopeHeaderSize+len(body))
	putEnvelopeHeader(data, envelopeVersion, kind, notAfter)
	return append(data, body...)
}

func putEnvelopeHeader(data []byte, version uint8, kind EnvelopeKind, notAfter time.Time) {
	data[0], data[1] = version, byte(kind)
	binary.BigEndian.PutUint64(data[2:], uint64(notAfter.UnixMilli()))
}
