package signer

import (
	"sync"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/frost"
)

// secretsPerSlab makes a slab 64 KiB.
const secretsPerSlab = 2048

// shareStore holds key shares. Only the 32-byte secrets are in locked memory.
type shareStore struct {
	mutex  sync.RWMutex // guards the fields below and the secrets
	slabs  []*locked[[32]byte]
	unused [][32]byte // the rest of the last slab
	// payoutSecrets is indexed by public key. It never holds the log key, so no
	// request entry can make that key sign.
	payoutSecrets map[[32]byte]*[32]byte
	logPublicKey  [32]byte
	logSecret     *[32]byte
}

func newShareStore() *shareStore {
	return &shareStore{payoutSecrets: make(map[[32]byte]*[32]byte)}
}

// addShares copies shares into locked memory and zeroes them. It returns the
// number of payout keys in the store.
func (s *shareStore) addShares(shares []dkg.Share) (int, error) {
	defer clear(shares)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range shares {
		if len(s.unused) == 0 {
			slab, err := allocateLocked[[32]byte](secretsPerSlab)
			if err != nil {
				return 0, err
			}
			s.slabs, s.unused = append(s.slabs, slab), slab.values
		}
		secret := &s.unused[0]
		s.unused = s.unused[1:]
		*secret = shares[i].Secret
		if shares[i].IsLogKey {
			s.logPublicKey, s.logSecret = shares[i].PublicKey, secret
		} else {
			s.payoutSecrets[shares[i].PublicKey] = secret
		}
	}
	return len(s.payoutSecrets), nil
}

// loadPayoutShares fills in each share's secret by its public key. It returns
// the position of the first share that the store lacks, or -1.
func (s *shareStore) loadPayoutShares(shares []frost.KeyShare) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for i := range shares {
		secret := s.payoutSecrets[shares[i].PublicKey]
		if secret == nil {
			return i
		}
		shares[i].Secret = *secret
	}
	return -1
}

// loadLogShare sets share to the log key's and reports whether there is one.
func (s *shareStore) loadLogShare(share *frost.KeyShare) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.logSecret == nil {
		return false
	}
	share.PublicKey, share.Secret = s.logPublicKey, *s.logSecret
	return true
}

// release erases all shares.
func (s *shareStore) release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slab := range s.slabs {
		slab.release()
	}
	s.slabs, s.unused, s.logSecret = nil, nil, nil
	clear(s.payoutSecrets)
}
