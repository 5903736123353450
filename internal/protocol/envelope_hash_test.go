package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func TestContentHashOfVersions3And4ReplacesEachOpeningByItsCommitment(t *testing.T) {
	key, clusterID := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), protocol.Digest{1}
	publicKey := key.Public().(ed25519.PublicKey)
	for requestCount, approvals := range map[int][]byte{2: []byte("approvals"), 7: nil, 300: nil} {
		builder := protocol.NewEnvelopeBuilder("submitter")
		builder.PackPrivatePayouts()
		for i := range requestCount {
			builder.AddRequest(fmt.Sprint("request-", i), "key-0", bytes.Repeat([]byte{byte(i)}, 1+i))
		}
		builder.AddApprovals(approvals)
		data := builder.Sign(clusterID, time.Now(), key)
		envelope := assert.RequireValue(protocol.ParseFrame(assert.RequireValue(protocol.ParseEnvelope(data)).Frame))
		content, signature := slices.Clone(data[:len(data)-ed25519.SignatureSize]), data[len(data)-ed25519.SignatureSize:]
		for position, request := range slices.Backward(envelope.Requests) {
			commitment := sha256.Sum256(request.Opening)
			if envelope.GetCommitment(position) != commitment || envelope.ListCommitments()[position] != commitment {
				t.Fatalf("request %d of %d has a wrong commitment", position, requestCount)
			}
			content = slices.Replace(content, request.OpeningOffset, request.OpeningOffset+len(request.Opening), commitment[:]...)
		}
		contentHash := sha256.Sum256(content)
		if !ed25519.Verify(publicKey, protocol.BuildSigningInput("custody/envelope/v1", clusterID, contentHash[:]), signature) ||
			!envelope.VerifySignature(clusterID, publicKey) || envelope.Digest != sha256.Sum256(slices.Concat(contentHash[:], signature)) {
			t.Fatalf("the envelope of %d requests has another content hash than %x", requestCount, contentHash)
		}
		for offset := range min(len(data), 500) {
			changed := slices.Clone(data)
			changed[offset] ^= 1
			if parsed, err := protocol.ParseEnvelope(changed); err == nil && parsed.Digest == envelope.Digest {
				t.Fatalf("the digest of %d requests does not cover byte %d", requestCount, offset)
			}
		}
	}
}
