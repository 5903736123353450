package protocol

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"
)

// EnvelopeBuilder encodes one envelope of a submitter.
type EnvelopeBuilder struct {
	version uint8
	kind    EnvelopeKind
	data    []byte
	// requests has only the openings.
	requests []Request
	// salts is nil unless kind is KindRequests.
	salts cipher.Stream
}

// NewEnvelopeBuilder starts a KindRequests envelope of the given submitter.
func NewEnvelopeBuilder(submitterID string) *EnvelopeBuilder {
	return NewEnvelopeBuilderOfKind(KindRequests, submitterID)
}

// NewEnvelopeBuilderOfKind starts an envelope of a kind that has a submitter.
func NewEnvelopeBuilderOfKind(kind EnvelopeKind, submitterID string) *EnvelopeBuilder {
	builder := &EnvelopeBuilder{version: envelopeVersion, kind: kind}
	builder.data = appendID(make([]byte, EnvelopeHeaderSize, 4096), submitterID)
	var random [saltSeedSize]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	if kind == KindRequests {
		builder.version = seededEnvelopeVersion
		builder.salts = newSaltStream(random[:])
		builder.data = append(builder.data, random[:]...)
	} else {
		builder.data = append(builder.data, random[:envelopeNonceSize]...)
	}
	return builder
}

// Grow makes room for requestCount more requests, whose IDs and messages have byteCount bytes in all.
func (b *EnvelopeBuilder) Grow(requestCount, byteCount int) {
	b.data = slices.Grow(b.data, byteCount+requestCount*(1+1+2+SaltSize)+ed25519.SignatureSize)
	b.requests = slices.Grow(b.requests, requestCount)
}

// AddRequest appends a request that the caller has validated, with a fresh salt and
// without the fields that the envelope's kind lacks. It returns false, and appends
// nothing, if the request would exceed an envelope limit.
func (b *EnvelopeBuilder) AddRequest(requestID, keyID string, message []byte) bool {
	size := 1 + len(requestID) + 1 + len(keyID) + 2 + SaltSize + len(message)
	if len(b.requests) == b.kind.getMaxRequests() || len(b.data)+size+ed25519.SignatureSize > MaxEnvelopeSize {
		return false
	}
	if b.kind.HasRequestIDs() {
		b.data = appendID(b.data, requestID)
	}
	if b.kind != KindLookups {
		b.data = appendID(b.data, keyID)
	}
	var added Request
	if b.kind == KindRequests {
		b.data = binary.BigEndian.AppendUint16(b.data, uint16(SaltSize+len(message)))
		b.data = append(b.data, make([]byte, SaltSize)...)
		salt := b.data[len(b.data)-SaltSize:]
		b.salts.XORKeyStream(salt, salt)
		added.OpeningOffset = len(b.data) - SaltSize
		b.data = append(b.data, message...)
		added.Opening = b.data[added.OpeningOffset:]
	}
	b.requests = append(b.requests, added)
	return true
}

// PackPrivatePayouts gives a KindRequests envelope the version whose frame packs them, and whose content hash
// costs less. The caller must know that block version 5 is active.
func (b *EnvelopeBuilder) PackPrivatePayouts() { b.version = privateEnvelopeVersion }

// Sign returns the envelope's bytes. The builder must not be used afterwards.
func (b *EnvelopeBuilder) Sign(clusterID Digest, notAfter time.Time, submitterKey ed25519.PrivateKey) []byte {
	putEnvelopeHeader(b.data, b.version, b.kind, notAfter)
	contentHash, _ := hashContent(b.data, b.requests)
	return append(b.data, ed25519.Sign(submitterKey, BuildSigningInput(envelopeContext, clusterID, contentHash[:]))...)
}

func appendID(data []byte, id string) []byte { return append(append(data, byte(len(id))), id...) }
