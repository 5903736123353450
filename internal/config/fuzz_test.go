package config

import (
	"crypto/ed25519"
	"testing"
)

func marshalPublicKey(key ed25519.PublicKey) []byte {
	return MarshalJSON(publicKeyFile{FormatVersion, key})
}

func FuzzParsePublicKey(f *testing.F) {
	f.Add(marshalPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)))
	f.Add(marshalPublicKey(make([]byte, ed25519.PublicKeySize)))
	f.Fuzz(func(t *testing.T, data []byte) {
		key, err := parsePublicKey(data)
		if err != nil {
			return
		}
		if again, err := parsePublicKey(marshalPublicKey(key)); err != nil || len(key) != ed25519.PublicKeySize || !again.Equal(key) {
			t.Fatalf("key %x was parsed again as %x with error %v", key, again, err)
		}
	})
}
