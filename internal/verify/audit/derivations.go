package audit

import (
	"fmt"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// derivationQueue holds the derived keys of one bundle, whose public keys are computed together.
type derivationQueue struct {
	keys   []derive.Key
	logged []loggedKey // one for each of keys
}

type loggedKey struct {
	index     uint64
	publicKey [32]byte
}

// addActivation queues the key of an entry that governance state has accepted, if it is derived. It retains entry.
func (q *derivationQueue) addActivation(governanceState *governance.State, index uint64, entry []byte) {
	activation, _ := receipt.ParseActivationEntry(entry) // The governance state's checker has parsed it.
	if activation.IsDerived() {
		q.keys = append(q.keys, derive.Key{Root: governanceState.FindNamespace(activation.KeyID).Root, ID: activation.KeyID})
		q.logged = append(q.logged, loggedKey{index, activation.PublicKey})
	}
}

// verifyQueued checks that each queued key has the public key that its root derives, and empties the queue.
func (q *derivationQueue) verifyQueued() error {
	derive.ComputeKeys(q.keys)
	for i, logged := range q.logged {
		if key := &q.keys[i]; key.PublicKey != logged.publicKey {
			return fmt.Errorf("entry %d: key %q is activated with public key %x, but its root derives %x", logged.index, key.ID, logged.publicKey, key.PublicKey)
		}
	}
	q.keys, q.logged = q.keys[:0], q.logged[:0]
	return nil
}
