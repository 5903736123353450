// Package derive computes the public keys of a namespace from its root key.
//
// The key with the ID id under the root Y is Y + t·G, where the tweak t is
// SHA-512("custody/derived-key/v1" ‖ cluster ID ‖ Y ‖ length of id (1) ‖ id) modulo the group
// order. Every input is public, so nothing here takes constant time.
// docs/design/keys.md has the security argument.
package derive

import (
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/protocol"
)

const tweakContext = "custody/derived-key/v1"

// Root is the root key of one namespace. It is immutable.
type Root struct {
	PublicKey [32]byte
	point     curve.Affine
	// hashPrefix is the part of a tweak's input that precedes the key ID.
	hashPrefix []byte
}

// NewRoot fails unless publicKey is the canonical encoding of a point of prime order.
func NewRoot(clusterID protocol.Digest, publicKey [32]byte) (*Root, error) {
	element, err := curve.DecodeElement(publicKey[:])
	if err != nil {
		return nil, fmt.Errorf("root key %x: %w", publicKey, err)
	}
	return &Root{publicKey, curve.Encode(element), slices.Concat([]byte(tweakContext), clusterID[:], publicKey[:])}, nil
}

// GetPoint returns the root key, which the caller must not modify.
func (r *Root) GetPoint() *curve.Affine { return &r.point }

// Key is one derived key. The caller sets Root and ID, which is a valid key ID.
type Key struct {
	Root      *Root
	ID        []byte
	Tweak     curve.Scalar
	PublicKey [32]byte
}

// ComputeKeys sets Tweak and PublicKey of each key. Keys of any roots share vector lanes
// and field inversions, so one call for many keys is several times as fast as a call for each.
func ComputeKeys(keys []Key) {
	computeTweaks(keys)
	selected := make([]*Key, len(keys))
	for i := range keys {
		selected[i] = &keys[i]
	}
	computePublicKeys(selected)
}

func computeTweaks(keys []Key) {
	tweaks := make([]curve.Scalar, len(keys))
	curve.HashToScalars(tweaks, func(buffer []byte, i int) []byte {
		buffer = append(buffer, keys[i].Root.hashPrefix...)
		return append(append(buffer, byte(len(keys[i].ID))), keys[i].ID...)
	})
	for i := range keys {
		keys[i].Tweak = tweaks[i]
	}
}

// computePublicKeys needs the tweaks of keys.
func computePublicKeys(keys []*Key) {
	tweaks, points := make([]curve.Scalar, len(keys)), make([]curve.Affine, len(keys))
	for i, key := range keys {
		tweaks[i] = key.Tweak
	}
	curve.AddGeneratorMultiples(tweaks, curve.LocateInSlice(points), func(index int) *curve.Affine { return &keys[index].Root.point })
	for i, key := range keys {
		key.PublicKey = points[i].Compress()
	}
}

// ComputeKey is ComputeKeys for one key.
func (r *Root) ComputeKey(keyID []byte) Key {
	keys := []Key{{Root: r, ID: keyID}}
	ComputeKeys(keys)
	return keys[0]
}
