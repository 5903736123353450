package logtest

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/crypto/frost/frosttest"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/test/assert"
)

const origin = "example.com/log"

// generatedKeys is the immutable result of three ceremonies.
type generatedKeys struct {
	logKeyCeremony, payoutKeyCeremony, rootCeremony []dkgtest.Record
	// keys holds the payout keys by ID, and the log key under "".
	keys map[string]thresholdKey
	root *derive.Root
}

type thresholdKey struct {
	group  *frost.GroupKey
	shares frosttest.Shares
}

func (k thresholdKey) signMessage(message []byte) []byte {
	return frosttest.Sign(k.group, k.shares, message)[:ed25519.SignatureSize]
}

var (
	sharedKeys     *generatedKeys
	sharedKeysOnce sync.Once
)

// getSharedKeys runs the ceremonies at its first call. They do not depend on the parties' URLs.
func getSharedKeys(t testing.TB) *generatedKeys {
	sharedKeysOnce.Do(func() { sharedKeys = generateKeys(t) })
	return sharedKeys
}

func generateKeys(t testing.TB) *generatedKeys {
	ceremonies, recordCount := dkgtest.NewCluster(t, protocoltest.NewCluster(origin)), 0
	finishCeremony := func() []dkgtest.Record {
		ceremonies.RunParties(protocol.AllParties)
		records := ceremonies.Log[recordCount:]
		recordCount = len(ceremonies.Log)
		return records
	}
	generated := &generatedKeys{logKeyCeremony: finishCeremony(), keys: map[string]thresholdKey{}}
	ceremonies.CreateKeys(KeyIDs...)
	generated.payoutKeyCeremony = finishCeremony()
	for _, activation := range ceremonies.Activations {
		for position := range activation.Keys {
			key, keyID := thresholdKey{group: &activation.Keys[position]}, ""
			for i, signer := range ceremonies.Signers {
				for _, share := range signer.Shares {
					if share.PublicKey == key.group.PublicKey {
						key.shares[i] = share.KeyShare
					}
				}
			}
			if !activation.IsLogKey {
				keyID = activation.KeyIDs[position]
			}
			generated.keys[keyID] = key
		}
	}
	ceremonies.CreateKeys(governance.CreateNamespace(NamespacePrefix, 1).KeyPatterns...)
	generated.rootCeremony = finishCeremony()
	rootKey := ceremonies.Activations[len(ceremonies.Activations)-1].Keys[0].PublicKey
	generated.root = assert.RequireValue(derive.NewRoot(ceremonies.Genesis.ClusterID(), rootKey))
	return generated
}

// copyEntries returns the entries of records in memory that the caller may modify.
func copyEntries(records []dkgtest.Record) (entries [][]byte) {
	for _, record := range records {
		entries = append(entries, slices.Clone(record.Entry))
	}
	return entries
}
