// Package frosttest creates threshold keys with a trusted dealer, for unit
// tests. The product must never import it: its keys follow from a public seed.
package frosttest

import (
	"fmt"
	"testing"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/protocol"
)

// Shares holds the share of party i at index i-1.
type Shares = [protocol.PartyCount]frost.KeyShare

var cofactorInverse = new(edwards25519.Scalar).Invert(curve.NewSmallScalar(8))

// Deal returns a key that depends only on seed and threshold.
func Deal(seed string, threshold int) (*frost.GroupKey, Shares) {
	if !testing.Testing() {
		panic("frosttest.Deal was called outside a test binary")
	}
	coefficients := make([]edwards25519.Scalar, threshold)
	witnesses := make([]edwards25519.Point, threshold)
	for i := range coefficients {
		coefficients[i] = curve.HashToScalar(fmt.Appendf(nil, "%d/%d/%s", threshold, i, seed))
		witnesses[i].ScalarBaseMult(new(edwards25519.Scalar).Multiply(&coefficients[i], cofactorInverse))
	}
	key := &frost.NewGroupKeys(witnesses, threshold)[0]
	var shares Shares
	for i := range shares {
		secret := curve.EvaluatePolynomial(coefficients, uint8(i+1))
		shares[i] = frost.KeyShare{PublicKey: key.PublicKey, Secret: [32]byte(secret.Bytes())}
	}
	return key, shares
}

// Sign returns a signature of frost.SignatureSize bytes by the lowest-numbered
// parties. It panics if the shares do not belong to key.
func Sign(key *frost.GroupKey, shares Shares, message []byte) []byte {
	signature, err := SignWith(protocol.PartySet(1<<key.GetThreshold()-1), key, shares, message)
	if err != nil {
		panic(err)
	}
	return signature
}

// SignWith runs both rounds of the signing protocol among signers.
func SignWith(signers protocol.PartySet, key *frost.GroupKey, shares Shares, message []byte) (signature []byte, err error) {
	members := signers.ListMembers()
	nonces := make([]frost.Nonce, len(members))
	commitments := make([][]frost.Commitment, len(members))
	for k := range members {
		if commitments[k], err = frost.ParseCommitments(GenerateNonces(new([32]byte), nonces[k:k+1])); err != nil {
			return nil, err
		}
	}
	session, err := frost.NewSession(signers, []frost.Item{{Key: key, Message: message}}, commitments)
	if err != nil {
		return nil, err
	}
	signatureShares := make([][]byte, len(members))
	for k, member := range members {
		items := []SignItem{{Share: &shares[member-1], Message: message}}
		if signatureShares[k], err = ComputeShares(member, signers, session.GetPackage(), items, nonces[k:k+1]); err != nil {
			return nil, err
		}
	}
	signature, _, err = session.Aggregate(frost.NewVerifier(), signatureShares)
	return signature, err
}
