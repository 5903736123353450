// Package share holds a party's key shares in locked memory.
package share

import (
	"sync"

	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/signer/locked"
)

// secretsPerSlab makes a slab 64 KiB.
const secretsPerSlab = 2048

// Store is safe for concurrent use. Only the 32-byte secrets are in locked
// memory, and none changes before Release.
type Store struct {
	clusterID protocol.Digest

	mutex  sync.RWMutex // guards the fields below
	slabs  []*locked.Array[[32]byte]
	unused [][32]byte // the rest of the last slab
	// payoutSecrets is indexed by public key. It never holds the log key, so no
	// request entry can make that key sign.
	payoutSecrets map[[32]byte]*[32]byte
	// roots is separate for the same reason.
	roots        protocol.PrefixMap[*Root]
	logPublicKey [32]byte
	logSecret    *[32]byte
}

// Root is the root key of a namespace, with this party's share. The caller must not copy Secret.
type Root struct {
	*derive.Root
	Secret *[32]byte
}

// NewStore returns an empty store for the cluster.
func NewStore(clusterID protocol.Digest) *Store {
	return &Store{clusterID: clusterID, payoutSecrets: make(map[[32]byte]*[32]byte)}
}

// AddShares copies shares into locked memory and zeroes them. It returns the
// number of payout keys in the store.
func (s *Store) AddShares(shares []dkg.Share) (int, error) {
	defer clear(shares)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range shares {
		if len(s.unused) == 0 {
			slab, err := locked.Allocate[[32]byte](secretsPerSlab)
			if err != nil {
				return 0, err
			}
			s.slabs, s.unused = append(s.slabs, slab), slab.Values
		}
		secret := &s.unused[0]
		s.unused = s.unused[1:]
		*secret = shares[i].Secret
		switch {
		case shares[i].IsLogKey:
			s.logPublicKey, s.logSecret = shares[i].PublicKey, secret
		case shares[i].RootPrefix != "":
			root, err := derive.NewRoot(s.clusterID, shares[i].PublicKey)
			if err != nil {
				return 0, err
			}
			s.roots = s.roots.With(shares[i].RootPrefix, &Root{root, secret})
		default:
			s.payoutSecrets[shares[i].PublicKey] = secret
		}
	}
	return len(s.payoutSecrets), nil
}

// FindPayoutSecret returns the share of a payout key, or nil. The caller must not copy it.
func (s *Store) FindPayoutSecret(publicKey [32]byte) *[32]byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.payoutSecrets[publicKey]
}

// GetRoots returns the roots so far, by prefix.
func (s *Store) GetRoots() protocol.PrefixMap[*Root] {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.roots
}

// FindLogSecret returns the log key and its share, or nil. The caller must not copy secret.
func (s *Store) FindLogSecret() (publicKey [32]byte, secret *[32]byte) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.logPublicKey, s.logSecret
}

// FindSecret implements dkg.SecretFinder.
func (s *Store) FindSecret(publicKey [32]byte, isLogKey bool) *[32]byte {
	if logKey, secret := s.FindLogSecret(); isLogKey && logKey == publicKey {
		return secret
	}
	for _, root := range s.GetRoots().IterateAll() {
		if root.PublicKey == publicKey {
			return root.Secret
		}
	}
	return s.FindPayoutSecret(publicKey)
}

// Release erases all shares, and invalidates the pointers to them.
func (s *Store) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slab := range s.slabs {
		slab.Release()
	}
	s.slabs, s.unused, s.logSecret, s.roots = nil, nil, nil, protocol.PrefixMap[*Root]{}
	clear(s.payoutSecrets)
}
