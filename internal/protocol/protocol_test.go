package protocol_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
)

var (
	testGenesis   = protocoltest.NewCluster("example.org/log").Genesis
	submitterKey  = protocoltest.DeriveKey("submitter")
	testNotAfter  = time.UnixMilli(1_800_000_000_000)
	testClusterID = testGenesis.ClusterID()
)

func buildEnvelope(requestID, keyID string, message []byte) []byte {
	builder := protocol.NewEnvelopeBuilder("backend")
	builder.AddRequest("first", "key-0", []byte("pay"))
	builder.AddRequest(requestID, keyID, message)
	return builder.Sign(testClusterID, testNotAfter, submitterKey)
}

func TestEnvelopeRoundTrip(t *testing.T) {
	data := buildEnvelope("second id", "key-1", []byte("message"))
	envelope, err := protocol.ParseEnvelope(data)
	if err != nil {
		t.Fatal(err)
	}
	request := envelope.Requests[1]
	if envelope.SubmitterID != "backend" || string(request.ID) != "second id" || string(request.KeyID) != "key-1" || string(request.GetMessage()) != "message" {
		t.Errorf("parsed submitter %q and request %+v", envelope.SubmitterID, request)
	}
	if !bytes.HasPrefix(data[request.OpeningOffset:], request.Opening) {
		t.Errorf("OpeningOffset %d does not locate the opening", request.OpeningOffset)
	}
	publicKey := protocoltest.GetPublicKey(submitterKey)
	if !envelope.VerifySignature(testClusterID, publicKey) {
		t.Error("the signature does not verify")
	}
	if envelope.VerifySignature(protocoltest.NewCluster("other").Genesis.ClusterID(), publicKey) {
		t.Error("the signature verifies in another cluster")
	}
}

func TestEveryEnvelopeByteIsSignedAndHashed(t *testing.T) {
	data := buildEnvelope("second", "key-1", []byte("message"))
	original, _ := protocol.ParseEnvelope(data)
	for offset := range data {
		altered := bytes.Clone(data)
		altered[offset] ^= 4
		envelope, err := protocol.ParseEnvelope(altered)
		if err == nil && (envelope.Digest == original.Digest || envelope.VerifySignature(testClusterID, protocoltest.GetPublicKey(submitterKey))) {
			t.Errorf("a change at offset %d keeps the digest or the signature", offset)
		}
	}
}

func TestEnvelopeLimits(t *testing.T) {
	for expectedError, data := range map[string][]byte{
		"request_id has 0 bytes":     buildEnvelope("", "key", []byte("m")),
		"request_id has 129 bytes":   buildEnvelope(strings.Repeat("i", 129), "key", []byte("m")),
		"starts or ends with":        buildEnvelope("id ", "key", []byte("m")),
		"expected printable ASCII":   buildEnvelope("é", "key", []byte("m")),
		"key_id has byte 0x2f":       buildEnvelope("id", "a/b", []byte("m")),
		"message has 0 bytes":        buildEnvelope("id", "key", nil),
		"message has 16385 bytes":    buildEnvelope("id", "key", make([]byte, protocol.MaxMessageSize+1)),
		"unknown kind 9":             protocol.WrapBody(9, testNotAfter, []byte("body")),
		"envelope has 2097162 bytes": protocol.WrapBody(protocol.KindCeremony, testNotAfter, make([]byte, protocol.MaxEnvelopeSize)),
	} {
		if _, err := protocol.ParseEnvelope(data); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("got error %v, expected %q", err, expectedError)
		}
	}
}

func TestBuilderStopsAtEnvelopeLimits(t *testing.T) {
	for _, messageSize := range []int{1, protocol.MaxMessageSize} {
		builder, requestCount := protocol.NewEnvelopeBuilder("backend"), 0
		for builder.AddRequest("id", "key", make([]byte, messageSize)) {
			requestCount++
		}
		envelope, err := protocol.ParseEnvelope(builder.Sign(testClusterID, testNotAfter, submitterKey))
		if err != nil || len(envelope.Requests) != requestCount {
			t.Errorf("full envelope of %d requests with %d-byte messages: %v", requestCount, messageSize, err)
		}
	}
}

func TestEnvelopeTimeWindow(t *testing.T) {
	envelope := &protocol.Envelope{NotAfterMS: 100_000}
	for blockTimeMS, expected := range map[uint64]bool{69_999: false, 70_000: true, 100_000: true, 100_001: false} {
		if envelope.IsValidAt(blockTimeMS) != expected {
			t.Errorf("IsValidAt(%d) is %t", blockTimeMS, !expected)
		}
	}
}

func TestBlockLimitsBytesPerOrigin(t *testing.T) {
	ref := protocol.EnvelopeRef{Origin: 3, Size: protocol.MaxEnvelopeSize}
	block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, View: 2, ParentView: 1, TimestampMS: 5, Envelopes: []protocol.EnvelopeRef{ref, ref}}
	if parsed, err := protocol.ParseBlock(block.Marshal()); err != nil || !reflect.DeepEqual(parsed, block) {
		t.Fatalf("parsed %+v with error %v", parsed, err)
	}
	block.Envelopes = append(block.Envelopes, protocol.EnvelopeRef{Origin: 3, Size: 1})
	if _, err := protocol.ParseBlock(block.Marshal()); err == nil {
		t.Error("a block above the limit of one origin was parsed")
	}
}

func FuzzParseEnvelope(f *testing.F) {
	f.Add(buildEnvelope("id", "key", []byte("message")))
	f.Add(protocol.WrapBody(protocol.KindGovernance, testNotAfter, []byte("body")))
	f.Fuzz(func(t *testing.T, data []byte) {
		envelope, err := protocol.ParseEnvelope(data)
		if err != nil {
			return
		}
		for _, request := range envelope.Requests {
			if len(request.GetMessage()) == 0 || !bytes.HasPrefix(data[request.OpeningOffset:], request.Opening) {
				t.Fatalf("request %+v is inconsistent with its envelope", request)
			}
		}
	})
}

func FuzzParseBlock(f *testing.F) {
	f.Add((&protocol.Block{Version: protocol.MinProposedBlockVersion, Height: 1, Envelopes: []protocol.EnvelopeRef{{Origin: 1, Size: 99}}}).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, err := protocol.ParseBlock(data); err == nil && !bytes.Equal(block.Marshal(), data) {
			t.Fatalf("block %x has a second encoding", data)
		}
	})
}

func FuzzParseIdentity(f *testing.F) {
	f.Add(testGenesis.MarshalIdentity())
	withRules := *testGenesis
	withRules.FirstRules = protocol.MaxBlockVersion
	f.Add(withRules.MarshalGenesisIdentity())
	f.Fuzz(func(t *testing.T, data []byte) {
		if genesis, err := protocol.ParseIdentity(data); err == nil && !bytes.Equal(genesis.MarshalGenesisIdentity(), data) {
			t.Fatalf("identity %x has a second encoding", data)
		}
	})
}
