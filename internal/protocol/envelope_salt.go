package protocol

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
)

const saltSeedSize = 32

// newSaltStream returns the keystream of AES-256-CTR under seed, from counter 0. Its
// blocks are an envelope's salts. A receipt discloses one, and nothing about the others.
func newSaltStream(seed []byte) cipher.Stream {
	block, err := aes.NewCipher(seed)
	if err != nil {
		panic(fmt.Sprintf("protocol: salt seed has %d bytes, expected %d", len(seed), saltSeedSize))
	}
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// deriveSalts returns the first count salts of seed, concatenated.
func deriveSalts(seed []byte, count int) []byte {
	salts := make([]byte, count*SaltSize)
	newSaltStream(seed).XORKeyStream(salts, salts)
	return salts
}

func checkSalts(seed []byte, requests []Request) error {
	salts := deriveSalts(seed, len(requests))
	for position := range requests {
		if !bytes.HasPrefix(requests[position].Opening, salts[position*SaltSize:][:SaltSize]) {
			return fmt.Errorf("request %d: salt does not derive from the envelope's seed", position)
		}
	}
	return nil
}
