package protocoltest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// SignCancellation returns a KindCancellations envelope for one request ID and key ID.
func SignCancellation(clusterID protocol.Digest, notAfter time.Time, submitterID string, submitterKey ed25519.PrivateKey, requestID, keyID string) []byte {
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindCancellations, submitterID)
	builder.AddRequest(requestID, keyID, nil)
	return builder.Sign(clusterID, notAfter, submitterKey)
}

// SignLookup returns a KindLookups envelope for one request ID.
func SignLookup(clusterID protocol.Digest, notAfter time.Time, submitterID string, submitterKey ed25519.PrivateKey, requestID string) []byte {
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, submitterID)
	builder.AddRequest(requestID, "", nil)
	return builder.Sign(clusterID, notAfter, submitterKey)
}

// SaltedRequest is a request of a version 1 envelope.
type SaltedRequest struct {
	ID, KeyID string
	Salt      [protocol.SaltSize]byte
	Message   []byte
}

// SignSaltedRequests returns a KindRequests envelope of version 1, whose salts are free.
func SignSaltedRequests(clusterID protocol.Digest, notAfter time.Time, submitterID string, submitterKey ed25519.PrivateKey, requests []SaltedRequest) []byte {
	body := append([]byte{byte(len(submitterID))}, submitterID...)
	for _, request := range requests {
		body = append(append(body, byte(len(request.ID))), request.ID...)
		body = append(append(body, byte(len(request.KeyID))), request.KeyID...)
		body = binary.BigEndian.AppendUint16(body, uint16(protocol.SaltSize+len(request.Message)))
		body = append(append(body, request.Salt[:]...), request.Message...)
	}
	content := protocol.WrapBody(protocol.KindRequests, notAfter, body)
	contentHash := sha256.Sum256(content)
	return append(content, ed25519.Sign(submitterKey, protocol.BuildSigningInput("custody/envelope/v1", clusterID, contentHash[:]))...)
}
