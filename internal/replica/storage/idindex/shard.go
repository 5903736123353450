package idindex

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// parityBlockSize is the number of a shard's fingerprints that share a parity byte in memory.
const parityBlockSize = 64

// shard is a binary fuse filter in memory. It stays there for months, and one flipped
// bit in it would hide a logged ID, so each query verifies the bytes that it uses.
type shard struct {
	shardHeader
	fingerprints []byte
	// parity has the XOR of each block of fingerprints.
	parity []byte
}

func computeParity(block []byte) byte {
	var sum uint64
	if len(block) == parityBlockSize {
		// Each query computes three parities, so a whole block has no loop.
		read := func(word []byte) uint64 { return binary.LittleEndian.Uint64(word) }
		sum = read(block) ^ read(block[8:]) ^ read(block[16:]) ^ read(block[24:]) ^ read(block[32:]) ^ read(block[40:]) ^ read(block[48:]) ^ read(block[56:])
		block = nil
	}
	for _, value := range block {
		sum ^= uint64(value)
	}
	sum ^= sum >> 32
	sum ^= sum >> 16
	return byte(sum ^ sum>>8)
}

// setParity stores the parity bytes at the start of buffer, and returns the rest of it.
func (s *shard) setParity(buffer []byte) (unused []byte) {
	s.parity = buffer[:0]
	for block := range slices.Chunk(s.fingerprints, parityBlockSize) {
		s.parity = append(s.parity, computeParity(block))
	}
	return buffer[len(s.parity):]
}

// locateKey returns the positions of the fingerprints whose XOR is expected if the shard contains key. The
// method Contains of xorfilter.BinaryFuse does not expose them.
func (s *shard) locateKey(key uint64) (first, second, third uint64, expected byte) {
	// The hash is the finalizer of MurmurHash3.
	hash := key + s.Seed
	for _, factor := range [...]uint64{0xff51afd7ed558ccd, 0xc4ceb9fe1a85ec53} {
		hash = (hash ^ hash>>33) * factor
	}
	hash ^= hash >> 33
	length := uint64(s.SegmentLength)
	first, _ = bits.Mul64(hash, uint64(s.SegmentCount)*length)
	return first, (first + length) ^ (hash>>18)&(length-1), (first + 2*length) ^ hash&(length-1), byte(hash ^ hash>>32)
}

// prefetchKey reads what queryKey will. In a loop of their own, the cache misses of many keys overlap.
func (s *shard) prefetchKey(key uint64) byte {
	first, second, third, _ := s.locateKey(key)
	return s.fingerprints[first] ^ s.fingerprints[second] ^ s.fingerprints[third] ^ s.parity[second/parityBlockSize]
}

// queryKey reports whether the shard may contain key. isContained is meaningless unless isIntact.
func (s *shard) queryKey(key uint64) (isContained, isIntact bool) {
	first, second, third, residue := s.locateKey(key)
	isIntact = true
	for _, position := range [...]uint64{first, second, third} {
		residue ^= s.fingerprints[position]
		block := s.fingerprints[position/parityBlockSize*parityBlockSize:]
		isIntact = isIntact && computeParity(block[:min(len(block), parityBlockSize)]) == s.parity[position/parityBlockSize]
	}
	return residue == 0, isIntact
}
