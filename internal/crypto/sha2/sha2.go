// Package sha2 hashes many short inputs at once. With vector instructions it computes one digest
// in each lane: 16 of SHA-256 or 8 of SHA-512 with AVX-512, and 4 of SHA-512 with AVX2. Otherwise,
// and for a few inputs, it calls the standard library. Its time depends only on the inputs' lengths.
package sha2

import (
	"crypto/sha256"
	"crypto/sha512"

	"github.com/purlane/custody/internal/crypto/curve/freelist"
)

//go:generate go run ./kernelgen

const (
	maxLaneCount = 16
	// MaxSecretSize is the longest input of Sum512Secrets, which fills one block with its padding.
	MaxSecretSize = sha512.BlockSize - 17
)

// AppendInput appends the input with the given index to buffer, which is empty. It is
// called once for each index, in ascending order.
type AppendInput func(buffer []byte, index int) []byte

// UseDigest receives the digest of the input with the given index, in any order. It may
// modify digest, and must not retain it.
type UseDigest func(index int, digest *[sha512.Size]byte)

// blockAddresses locates the next block of each lane.
type blockAddresses [maxLaneCount]*byte //nolint:unused // Only the vector build uses it.

// hasher holds the temporaries of one call.
type hasher struct {
	inputs [maxLaneCount][]byte
	digest [sha512.Size]byte
	blocks blockAddresses //nolint:unused // Only the vector build uses it.
	lanes  *lanes
}

var hashers freelist.List[hasher]

func acquireHasher() *hasher {
	h := hashers.Get()
	if h.lanes == nil {
		h.lanes = new(lanes)
		for lane := range h.inputs {
			h.inputs[lane] = make([]byte, 0, sha512.BlockSize)
		}
	}
	return h
}

// Sum256All sets each digest to the SHA-256 of the input at its index.
func Sum256All(digests [][sha256.Size]byte, appendInput AppendInput) {
	h := acquireHasher()
	defer hashers.Put(h)
	if h.sum256InLanes(digests, appendInput) {
		return
	}
	for index := range digests {
		h.inputs[0] = appendInput(h.inputs[0][:0], index)
		digests[index] = sha256.Sum256(h.inputs[0])
	}
}

// Sum512All computes the SHA-512 of count inputs. It does not erase them.
func Sum512All(count int, appendInput AppendInput, useDigest UseDigest) {
	h := acquireHasher()
	defer hashers.Put(h)
	h.sum512(count, appendInput, useDigest)
}

// Sum512Secrets is Sum512All for secret inputs of up to MaxSecretSize bytes. It erases its
// temporaries except for the stack frames, which the caller must erase.
func Sum512Secrets(count int, appendInput AppendInput, useDigest UseDigest) {
	h := acquireHasher()
	defer hashers.Put(h)
	h.sum512(count, func(buffer []byte, index int) []byte {
		input := appendInput(buffer, index)
		// A longer one can move to a larger buffer, and leave a copy in the first.
		if len(input) > MaxSecretSize {
			panic("sha2: a secret input exceeds MaxSecretSize")
		}
		return input
	}, useDigest)
	for _, input := range h.inputs {
		clear(input[:sha512.BlockSize])
	}
	clear(h.digest[:])
	h.eraseTemporaries()
}

func (h *hasher) sum512(count int, appendInput AppendInput, useDigest UseDigest) {
	if h.sum512InLanes(count, appendInput, useDigest) {
		return
	}
	for index := range count {
		h.inputs[0] = appendInput(h.inputs[0][:0], index)
		h.digest = sha512.Sum512(h.inputs[0])
		useDigest(index, &h.digest)
	}
}
