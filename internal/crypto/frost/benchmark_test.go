package frost_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/crypto/frost/rfc9591"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func measureStage(b *testing.B, name string, itemCount int, runStage func()) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			runStage()
		}
		b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*itemCount), "µs/item")
	})
}

// BenchmarkStages times each stage of a 4-of-7 signature. A signature costs
// 4 × (GenerateNonces + ParseCommitments + Sign) + NewSession + Aggregate.
func BenchmarkStages(b *testing.B) {
	for _, size := range []struct{ itemCount, keyCount int }{{1, 1}, {32, 24}, {128, 80}, {256, 130}, {512, 220}, {1024, 350}} {
		b.Run(fmt.Sprintf("items=%d,keys=%d", size.itemCount, size.keyCount), func(b *testing.B) {
			n, f := size.itemCount, newBatchFixture(defaultSigners, size.itemCount, size.keyCount)
			session, verifier := f.createSession(), frost.NewVerifier()
			shares, badShares, nonces := f.computeShares(session), f.computeShares(session), make([]frost.Nonce, n)
			badShares[0][0] ^= 1
			commitments := slices.Repeat([][]frost.Commitment{assert.RequireValue(frost.ParseCommitments(f.commitments[0]))}, len(f.members))

			measureStage(b, "GenerateNonces", n, func() { frosttest.GenerateNonces(new([32]byte), nonces) })
			measureStage(b, "ParseCommitments", n, func() { assert.RequireValue(frost.ParseCommitments(f.commitments[0])) })
			measureStage(b, "NewSession", n, func() { assert.RequireValue(frost.NewSession(f.signers, f.items, commitments)) })
			measureStage(b, "Sign", n, func() {
				copy(nonces, f.nonces[0])
				assert.RequireValue(frosttest.ComputeShares(f.members[0], f.signers, session.GetPackage(), f.signItems[0], nonces))
			})
			measureStage(b, "Aggregate", n, func() {
				signatures, _, err := session.Aggregate(verifier, shares)
				assert.RequireValue(signatures, err)
			})
			measureStage(b, "AggregateWithCulprit", n, func() {
				if _, culprits, _ := session.Aggregate(verifier, badShares); culprits == 0 {
					panic("no culprit found")
				}
			})
		})
	}
}

// BenchmarkBaselines times the unit of comparison, and the subgroup check that witnesses replace.
func BenchmarkBaselines(b *testing.B) {
	signed := newBatchFixture(defaultSigners, 1, 1).signBatch()[0]
	measureStage(b, "Ed25519Verify", 1, func() {
		if !ed25519.Verify(signed.PublicKey[:], signed.Message, signed.Signature[:ed25519.SignatureSize]) {
			panic("signature is rejected")
		}
	})
	measureStage(b, "ReferenceDeserializeElement", 1, func() { assert.RequireValue(rfc9591.DeserializeElement(signed.PublicKey[:])) })
}

// BenchmarkLogKeySession times the arithmetic of all parties for one checkpoint.
func BenchmarkLogKeySession(b *testing.B) {
	f, verifier := newBatchFixture(protocol.NewPartySet(1, 2, 3, 4, 5), 1, 1), frost.NewVerifier()
	commitments, shares := make([][]frost.Commitment, len(f.members)), make([][]byte, len(f.members))
	measureStage(b, "signers=5", 1, func() {
		for k := range f.members {
			commitments[k] = assert.RequireValue(frost.ParseCommitments(frosttest.GenerateNonces(new([32]byte), f.nonces[k])))
		}
		sums, session := frost.SumCommitments(commitments), assert.RequireValue(frost.NewSession(f.signers, f.items, commitments))
		for k, member := range f.members {
			item := f.signItems[k][0]
			prepared := assert.RequireValue(frost.PrepareSharesFromSums(member, frost.Package{Signers: f.signers, Points: sums, PublicKeys: [][32]byte{item.Share.PublicKey}, Messages: [][]byte{item.Message}}))[0][0]
			shares[k] = assert.RequireValue(prepared.AppendShare(nil, &item.Share.Secret, &f.nonces[k][0]))
		}
		signature, _, err := session.Aggregate(verifier, shares)
		assert.RequireValue(signature, err)
	})
}
