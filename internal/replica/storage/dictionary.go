package storage

import (
	"github.com/purlane/custody/internal/platform/paged"
)

// keyDictionary has the public key of each activation entry. A stored request has a key's number, which
// is its position plus 1, in the place of its 32 bytes. A copy stays valid while the original grows.
type keyDictionary struct {
	keys  paged.PublicKeys
	count uint32
}

func (d *keyDictionary) addKey(publicKey [32]byte) {
	d.keys.Append(publicKey[:])
	d.count++
}

// getKey requires a keyNumber from 1 to count.
func (d *keyDictionary) getKey(keyNumber uint32) *[32]byte { return d.keys.Get(keyNumber - 1) }

// canAbbreviate reports whether the key number of value stands for the public key in its entry.
func (d *keyDictionary) canAbbreviate(value *leaf) bool {
	return 0 < value.keyNumber && value.keyNumber <= d.count && value.isRequest() && len(value.data) >= publicKeyEnd &&
		*d.getKey(value.keyNumber) == [32]byte(value.data[publicKeyOffset:])
}
