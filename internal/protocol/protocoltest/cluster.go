// Package protocoltest creates cluster identities for tests.
package protocoltest

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/purlane/custody/internal/protocol"
)

// Secrets holds all private keys of one party.
type Secrets struct {
	ReplicaKey, CosignerKey, SignerKey, OperatorKey ed25519.PrivateKey
	EncryptionKey                                   *ecdh.PrivateKey
}

// Cluster is a genesis, without addresses, and its private keys.
type Cluster struct {
	Genesis *protocol.Membership
	secrets [protocol.PartyCount]Secrets
}

// Secrets returns the private keys of the party with the given id.
func (c *Cluster) Secrets(id protocol.PartyID) *Secrets { return &c.secrets[id-1] }

// DeriveKey returns an Ed25519 key that depends only on label.
func DeriveKey(label string) ed25519.PrivateKey {
	key, isCached := derivedKeys.Load(label)
	if !isCached {
		seed := sha256.Sum256([]byte(label))
		key = ed25519.NewKeyFromSeed(seed[:])
		derivedKeys.Store(label, key)
	}
	return slices.Clone(key.(ed25519.PrivateKey))
}

// derivedKeys caches the results of DeriveKey by label.
var derivedKeys sync.Map

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

// NewCluster returns a cluster whose keys depend only on origin.
func NewCluster(origin string) *Cluster {
	cluster := &Cluster{Genesis: &protocol.Membership{Origin: origin}}
	for _, id := range protocol.AllParties.ListMembers() {
		derive := func(role string) ed25519.PrivateKey { return DeriveKey(fmt.Sprint(origin, id, role)) }
		encryptionKey, err := ecdh.X25519().NewPrivateKey(derive("encryption").Seed())
		if err != nil {
			panic(err)
		}
		secrets := Secrets{derive("replica"), derive("cosigner"), derive("signer"), derive("operator"), encryptionKey}
		*cluster.Secrets(id) = secrets
		*cluster.Genesis.GetParty(id) = protocol.Party{
			ReplicaKey:    GetPublicKey(secrets.ReplicaKey),
			CosignerKey:   GetPublicKey(secrets.CosignerKey),
			SignerKey:     GetPublicKey(secrets.SignerKey),
			OperatorKey:   GetPublicKey(secrets.OperatorKey),
			EncryptionKey: encryptionKey.PublicKey().Bytes(),
		}
	}
	return cluster
}
