package gate

import (
	"fmt"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/signer/share"
)

// itemSecret is what one item of a job is signed with.
type itemSecret struct {
	publicKey *[publicKeySize]byte
	// secret is the share of an independent key, or that of the root if tweak is not nil.
	secret *[32]byte
	tweak  *curve.Scalar
}

// keySelection finds the secrets for the logged keys of one job, and derives them in one batch.
type keySelection struct {
	shares      *share.Store
	roots       protocol.PrefixMap[*share.Root]
	secrets     []itemSecret
	derivedKeys []derive.Key
	// derivedItems holds the index in secrets of each of derivedKeys.
	derivedItems []int
}

func newKeySelection(shares *share.Store, itemCount int) *keySelection {
	return &keySelection{shares: shares, roots: shares.GetRoots(), secrets: make([]itemSecret, 0, itemCount)}
}

// addKey adds the next item. Both arguments must be those of a logged request.
func (k *keySelection) addKey(keyID []byte, publicKey *[publicKeySize]byte) error {
	if root, isDerived := k.roots.FindPrefixOf(keyID); isDerived {
		if k.derivedKeys == nil {
			k.derivedKeys, k.derivedItems = make([]derive.Key, 0, cap(k.secrets)), make([]int, 0, cap(k.secrets))
		}
		k.derivedKeys, k.derivedItems = append(k.derivedKeys, derive.Key{Root: root.Root, ID: keyID}), append(k.derivedItems, len(k.secrets))
		k.secrets = append(k.secrets, itemSecret{publicKey: publicKey, secret: root.Secret})
		return nil
	}
	secret := k.shares.FindPayoutSecret(*publicKey)
	if secret == nil {
		return fmt.Errorf("%w of its key", ErrNoShare)
	}
	k.secrets = append(k.secrets, itemSecret{publicKey: publicKey, secret: secret})
	return nil
}

// verifyDerivations returns the secret of each item, if every public key in a namespace
// is the one that its ID derives. So a root never signs for itself.
func (k *keySelection) verifyDerivations(cache *derive.Cache) ([]itemSecret, error) {
	cache.ComputeKeys(k.derivedKeys)
	for i, item := range k.derivedItems {
		derived, secret := &k.derivedKeys[i], &k.secrets[item]
		if derived.PublicKey != *secret.publicKey {
			return nil, fmt.Errorf("an entry has public key %x, but key %q derives %x", *secret.publicKey, derived.ID, derived.PublicKey)
		}
		secret.tweak = &derived.Tweak
	}
	return k.secrets, nil
}
