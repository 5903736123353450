package client

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// verifierFixture is an honest answer for requests, followed in the log by one
// other request.
type verifierFixture struct {
	*fakeLog
	verifier *verifier
	policy   *receipt.Policy
	requests []Request
	asked    []uint32
	outcomes []outcome
	results  *wire.Results
}

func newVerifierFixture(t testing.TB, requests ...Request) *verifierFixture {
	f := &verifierFixture{fakeLog: newFakeLog(), requests: requests}
	for _, id := range protocol.AllParties.Members() {
		f.identities.Genesis.Party(id).PublicURL = "http://test.example"
	}
	policy, err := receipt.ParsePolicy(f.formatPolicy())
	assert.RequireNoError(t, err)
	f.policy, f.verifier = policy, newVerifier(f.identities.Genesis, policy)
	builder := protocol.NewEnvelopeBuilder("backend")
	for position, request := range requests {
		builder.AddRequest(request.RequestID, request.KeyID, [protocol.SaltSize]byte{}, request.Message)
		f.asked = append(f.asked, uint32(position))
	}
	builder.AddRequest("other", testKeyID, [protocol.SaltSize]byte{}, requests[0].Message)
	envelope, err := protocol.ParseEnvelope(builder.Sign(protocol.Digest{}, time.Time{}, protocoltest.DeriveKey("submitter")))
	assert.RequireNoError(t, err)
	f.outcomes = f.applyEnvelope(envelope)
	f.results = f.buildResults(f.outcomes, f.asked)
	return f
}

func (f *verifierFixture) verifyResults(results *wire.Results) ([]receipt.Receipt, error) {
	if err := checkPositions(f.asked, results, false); err != nil {
		return nil, err
	}
	return f.verifier.verifyReceipts(f.requests, results)
}

func TestFalseResultsAreRejected(t *testing.T) {
	f := newVerifierFixture(t, newRequest("a"), Request{"b", testKeyID, []byte("second")}, newRequest("a"))
	if receipts, err := f.verifyResults(f.results); err != nil || len(receipts) != 3 {
		t.Fatalf("honest results gave %d receipts and error %v", len(receipts), err)
	}
	otherKey, otherShares := frosttest.Deal("other", protocol.PayoutThreshold)
	forkedLog := newVerifierFixture(t, newRequest("x"), newRequest("y"))
	for name, modify := range map[string]func(*wire.Results){
		"signature": func(r *wire.Results) { r.Signatures[frost.SignatureSize+33] ^= 1 },
		"witness":   func(r *wire.Results) { r.Signatures[ed25519.SignatureSize] ^= 1 },
		"signature of other key": func(r *wire.Results) {
			copy(r.Signatures, frosttest.Sign(otherKey, otherShares, f.requests[0].Message))
		},
		"unlogged key": func(r *wire.Results) {
			r.Entries[1] = bytes.Replace(r.Entries[1], testGroupKey.PublicKey[:], otherKey.PublicKey[:], 1)
			copy(r.Signatures[frost.SignatureSize:], frosttest.Sign(otherKey, otherShares, f.requests[1].Message))
		},
		"salt":                   func(r *wire.Results) { r.Salts[0] ^= 1 },
		"short salts":            func(r *wire.Results) { r.Salts = r.Salts[1:] },
		"short signatures":       func(r *wire.Results) { r.Signatures = r.Signatures[1:] },
		"missing entry":          func(r *wire.Results) { r.Entries = r.Entries[1:] },
		"missing index":          func(r *wire.Results) { r.Indexes = r.Indexes[1:] },
		"entry type":             func(r *wire.Results) { r.Entries[1][0] = receipt.TypeActivation },
		"two entries at index":   func(r *wire.Results) { r.Entries[2][1] ^= 1 },
		"index":                  func(r *wire.Results) { r.Indexes[1] = 2 },
		"index beyond the tree":  func(r *wire.Results) { r.Indexes[1] = 1 << 63 },
		"proof":                  func(r *wire.Results) { r.Proof[0] ^= 1 },
		"no checkpoint":          func(r *wire.Results) { r.Checkpoint = nil },
		"four cosignatures":      func(r *wire.Results) { r.Checkpoint = f.signCheckpoint(protocol.Quorum - 1) },
		"checkpoint of a fork":   func(r *wire.Results) { r.Checkpoint = forkedLog.results.Checkpoint },
		"swapped positions":      func(r *wire.Results) { r.Positions[0], r.Positions[1] = 1, 0 },
		"repeated position":      func(r *wire.Results) { r.Positions[2] = 0 },
		"position not requested": func(r *wire.Results) { r.Positions[2] = 3 },
		"receipt and refusal":    func(r *wire.Results) { r.Refusals = []*wire.Refusal{{Code: wire.Refusal_CODE_FORBIDDEN}} },
		"receipt of another ID": func(r *wire.Results) {
			r.Reset()
			proto.Merge(r, f.buildResults(f.outcomes[3:], nil))
		},
	} {
		results := proto.CloneOf(f.results)
		modify(results)
		f.verifier = newVerifier(f.identities.Genesis, f.policy) // A cached tree head needs no signatures.
		if _, err := f.verifyResults(results); err == nil {
			t.Errorf("%s: results were accepted", name)
		}
	}
}

func TestLoggedEntryMustMatchTheRequest(t *testing.T) {
	f := newVerifierFixture(t, newRequest("a"))
	f.results.Message = []byte("not the logged message")
	for _, request := range []Request{{"a", "key-1", []byte("payout")}, {"a", testKeyID, []byte("other")}, {RequestID: "a"}} {
		if _, err := f.verifier.verifyReceipts([]Request{request}, f.results); err == nil {
			t.Errorf("the entry was accepted for request %+v", request)
		}
	}
}

// FuzzVerifyResults checks that the shared verification accepts nothing that the
// plain verifier rejects.
func FuzzVerifyResults(f *testing.F) {
	fixture := newVerifierFixture(f, newRequest("a"), newRequest("b"), newRequest("a"), Request{"c", frozenKeyID, []byte("x")})
	seed, err := proto.Marshal(fixture.results)
	assert.RequireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		results := &wire.Results{}
		if proto.Unmarshal(data, results) != nil {
			return
		}
		receipts, _ := fixture.verifyResults(results)
		for i := range receipts {
			assert.RequireNoError(t, receipt.NewVerifier(fixture.policy).Verify(&receipts[i]))
		}
	})
}

func BenchmarkVerifyReceipts(b *testing.B) {
	for _, count := range []int{64, 512} {
		requests := make([]Request, count)
		for i := range requests {
			requests[i] = Request{fmt.Sprint(i), testKeyID, fmt.Appendf(nil, "%300d", i)}
		}
		f := newVerifierFixture(b, requests...)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := f.verifyResults(f.results)
				assert.RequireNoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/receipt")
		})
	}
}
