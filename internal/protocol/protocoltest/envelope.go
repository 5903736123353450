package protocoltest

import (
	"crypto/ed25519"
	"time"

	"github.com/purlane/custody/internal/protocol"
)

// SignCancellation returns a KindCancellations envelope for one request ID and key ID.
func SignCancellation(clusterID protocol.Digest, notAfter time.Time, submitterID string, submitterKey ed25519.PrivateKey, requestID, keyID string) []byte {
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindCancellations, submitterID)
	builder.AddRequest(requestID, keyID, [protocol.SaltSize]byte{}, nil)
	return builder.Sign(clusterID, notAfter, submitterKey)
}

// SignLookup returns a KindLookups envelope for one request ID.
func SignLookup(clusterID protocol.Digest, notAfter time.Time, submitterID string, submitterKey ed25519.PrivateKey, requestID string) []byte {
	builder := protocol.NewEnvelopeBuilderOfKind(protocol.KindLookups, submitterID)
	builder.AddRequest(requestID, "", [protocol.SaltSize]byte{}, nil)
	return builder.Sign(clusterID, notAfter, submitterKey)
}
