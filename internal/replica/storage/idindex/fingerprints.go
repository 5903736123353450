package idindex

import (
	"encoding/binary"

	"github.com/purlane/custody/internal/crypto/sha2"
)

// ComputeFingerprints returns ComputeFingerprint of count IDs, which it hashes as one batch.
func (x *Index) ComputeFingerprints(count int, appendID sha2.AppendInput) []uint64 {
	hashes, fingerprints := make([][32]byte, count), make([]uint64, count)
	sha2.Sum256All(hashes, func(input []byte, i int) []byte { return appendID(append(input, x.key[:]...), i) })
	for i := range hashes {
		fingerprints[i] = binary.BigEndian.Uint64(hashes[i][:]) >> (64 - FingerprintBits)
	}
	return fingerprints
}
