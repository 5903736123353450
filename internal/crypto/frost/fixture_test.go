package frost_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/crypto/frost/rfc9591"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

var defaultSigners = protocol.NewPartySet(2, 3, 5, 7)

func decodeScalar(data []byte) *edwards25519.Scalar {
	return assert.RequireValue(new(edwards25519.Scalar).SetCanonicalBytes(data))
}

func encodeAffine(point *edwards25519.Point) []byte {
	return curve.EncodeAll([]edwards25519.Point{*point})[0][:]
}

func decodeWitness(data []byte) (witness, element *edwards25519.Point) {
	witness, element = new(edwards25519.Point), new(edwards25519.Point)
	if err := curve.DecodeAffineWitness(witness, element, (*curve.Affine)(data)); err != nil {
		panic(err)
	}
	return witness, element
}

// listTorsionPoints returns the eight points of small order, the identity first.
func listTorsionPoints() []*edwards25519.Point {
	encoding := assert.RequireValue(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))
	generator := assert.RequireValue(new(edwards25519.Point).SetBytes(encoding))
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for next := generator; !curve.IsIdentity(next); next = new(edwards25519.Point).Add(next, generator) {
		points = append(points, next)
		if len(points) > 8 {
			panic("generator does not have small order")
		}
	}
	return points
}

// addGroupOrder returns a non-canonical encoding of the same scalar.
func addGroupOrder(scalar []byte) []byte {
	orderMinusOne := new(edwards25519.Scalar).Negate(curve.NewSmallScalar(1)).Bytes()
	sum, carry := make([]byte, len(scalar)), 1
	for i := range sum {
		carry += int(scalar[i]) + int(orderMinusOne[i])
		sum[i], carry = byte(carry), carry>>8
	}
	return sum
}

// batchFixture is a batch after round one. Its outer slices are indexed by member.
type batchFixture struct {
	signers     protocol.PartySet
	members     []protocol.PartyID
	items       []frost.Item
	signItems   [][]frosttest.SignItem
	nonces      [][]frost.Nonce
	commitments [][]byte
}

func newBatchFixture(signers protocol.PartySet, itemCount, keyCount int) *batchFixture {
	f := &batchFixture{signers: signers, members: signers.ListMembers(), signItems: make([][]frosttest.SignItem, signers.Count())}
	keys, shares := make([]*frost.GroupKey, keyCount), make([]frosttest.Shares, keyCount)
	for i := range keys {
		keys[i], shares[i] = frosttest.Deal(fmt.Sprint(i), min(signers.Count(), protocol.LogThreshold))
	}
	source := rand.NewChaCha8([32]byte{})
	for i := range itemCount {
		message := make([]byte, 1+source.Uint64()%600)
		assert.RequireValue(source.Read(message))
		f.items = append(f.items, frost.Item{Key: keys[i%keyCount], Message: message})
		for k, member := range f.members {
			f.signItems[k] = append(f.signItems[k], frosttest.SignItem{Share: &shares[i%keyCount][member-1], Message: message})
		}
	}
	for k := range f.members {
		f.nonces = append(f.nonces, make([]frost.Nonce, itemCount))
		f.commitments = append(f.commitments, frosttest.GenerateNonces(new([32]byte), f.nonces[k]))
	}
	return f
}

func (f *batchFixture) createSession() *frost.Session {
	var commitments [][]frost.Commitment
	for _, data := range f.commitments {
		commitments = append(commitments, assert.RequireValue(frost.ParseCommitments(data)))
	}
	return assert.RequireValue(frost.NewSession(f.signers, f.items, commitments))
}

// computeShares signs with copies of the nonces, so that a test can use them again.
func (f *batchFixture) computeShares(session *frost.Session) (shares [][]byte) {
	for k, member := range f.members {
		shares = append(shares, assert.RequireValue(frosttest.ComputeShares(member, f.signers, session.GetPackage(), f.signItems[k], slices.Clone(f.nonces[k]))))
	}
	return shares
}

func (f *batchFixture) signBatch() (batch []curve.SignedMessage) {
	session := f.createSession()
	signatures, _, err := session.Aggregate(frost.NewVerifier(), f.computeShares(session))
	for signature := range slices.Chunk(assert.RequireValue(signatures, err), frost.SignatureSize) {
		item := f.items[len(batch)]
		batch = append(batch, curve.SignedMessage{PublicKey: item.Key.PublicKey, Message: item.Message, Signature: signature})
	}
	return batch
}

// buildReferencePackage returns one item's round one in the types of the reference.
func (f *batchFixture) buildReferencePackage(itemIndex int) (p *rfc9591.SigningPackage, nonces []rfc9591.Nonces) {
	item := f.items[itemIndex]
	var commitments []rfc9591.Commitment
	for k, member := range f.members {
		hiding, binding := f.nonces[k][itemIndex].GetScalars()
		nonces = append(nonces, rfc9591.Nonces{Hiding: hiding, Binding: binding})
		commitments = append(commitments, rfc9591.CommitToNonces(rfc9591.Identifier(member), nonces[k]))
	}
	return newReferencePackage(assert.RequireValue(rfc9591.DeserializeElement(item.Key.PublicKey[:])), item.Message, commitments), nonces
}

func (f *batchFixture) signWithReference(itemIndex int) (shares []*edwards25519.Scalar, signature []byte) {
	p, nonces := f.buildReferencePackage(itemIndex)
	for k, member := range f.members {
		secret := decodeScalar(f.signItems[k][itemIndex].Share.Secret[:])
		shares = append(shares, assert.RequireValue(p.ComputeShare(rfc9591.Identifier(member), secret, nonces[k])))
	}
	return shares, p.AggregateShares(shares)
}

// findCulpritsWithReference verifies every share separately.
func (f *batchFixture) findCulpritsWithReference(shares [][]byte) (culprits protocol.PartySet) {
	for i := range f.items {
		p, _ := f.buildReferencePackage(i)
		for k, member := range f.members {
			if len(shares[k]) != len(f.items)*frost.ShareSize {
				culprits = culprits.With(member)
				continue
			}
			share, err := new(edwards25519.Scalar).SetCanonicalBytes(shares[k][i*frost.ShareSize:][:frost.ShareSize])
			publicShare := new(edwards25519.Point).ScalarBaseMult(decodeScalar(f.signItems[k][i].Share.Secret[:]))
			if err != nil || !p.VerifyShare(rfc9591.Identifier(member), publicShare, share) {
				culprits = culprits.With(member)
			}
		}
	}
	return culprits
}
