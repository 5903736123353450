package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func signApprovedRequests(section []byte, requests ...testRequest) *protocol.Envelope {
	builder := protocol.NewEnvelopeBuilder("backend")
	for _, request := range requests {
		builder.AddRequest(request.ID, request.KeyID, request.Message)
	}
	builder.AddApprovals(section)
	return assert.RequireValue(protocol.ParseEnvelope(builder.Sign(testClusterID, testNotAfter, submitterKey)))
}

func TestApprovalsNeedBlockVersion5AndSurviveTheFrame(t *testing.T) {
	requests := append(generateRequests(generateBenchPayout, 2), generateRequests(makePrivate(generateBenchPayout), 1)...)
	if plain := signApprovedRequests(nil, requests...); plain.GetMinRulesVersion() != 0 || plain.Approvals != nil {
		t.Error("an envelope without approvals has a new version")
	}
	envelope := signApprovedRequests([]byte("section"), requests...)
	if envelope.GetMinRulesVersion() != protocol.BlockVersion5 || string(envelope.Approvals) != "section" || len(envelope.Requests) != 3 || !protocol.IsPackedFrame(envelope.Frame) {
		t.Fatalf("the envelope needs version %d, and has the approvals %q and %d requests", envelope.GetMinRulesVersion(), envelope.Approvals, len(envelope.Requests))
	}
	requireRoundTrip(t, envelope)
	checkSingleFrame(t, envelope)
	changed := assert.RequireValue(protocol.ParseEnvelope(bytes.Replace(envelope.Bytes, []byte("section"), []byte("Section"), 1)))
	if publicKey := submitterKey.Public().(ed25519.PublicKey); !envelope.VerifySignature(testClusterID, publicKey) || changed.VerifySignature(testClusterID, publicKey) {
		t.Error("the submitter's signature does not cover the approvals")
	}
}

func TestFalseSizeOfApprovalsIsRefused(t *testing.T) {
	envelope := signApprovedRequests([]byte("section"), generateRequests(generateBenchPayout, 1)...)
	for _, size := range []int{0, 6, 8, len(envelope.Bytes) - 78, len(envelope.Bytes) - 77, 1<<31 - 1} {
		data := bytes.Clone(envelope.Bytes)
		binary.BigEndian.PutUint32(data[len(data)-ed25519.SignatureSize-4:], uint32(size))
		if _, err := protocol.ParseEnvelope(data); err == nil {
			t.Errorf("approvals of size %d were accepted", size)
		}
	}
}
