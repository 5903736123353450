package entropy

import (
	"bytes"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
)

func TestSecretsAreDistinctIfRandomSourceRepeats(t *testing.T) {
	seen := make(map[[32]byte]bool)
	for stateIndex := range 10 {
		var state, secret [32]byte
		InitializeState(&state, []byte("long-term secret"))
		for secretIndex := range 10 {
			cryptotest.SetGlobalRandom(t, 1)
			DrawSecret(&state, &secret)
			if seen[secret] || secret == state {
				t.Fatalf("secret %d of state %d is repeated", secretIndex, stateIndex)
			}
			seen[secret] = true
		}
	}
}

func TestCopiedStateGivesDistinctSecrets(t *testing.T) {
	var first, second [32]byte
	DrawSecret(&[32]byte{1}, &first)
	DrawSecret(&[32]byte{1}, &second)
	if first == second {
		t.Error("the secret does not depend on crypto/rand")
	}
}

func TestEachSecretOfABatchHasItsOwnRandomBytes(t *testing.T) {
	const count = 21
	cryptotest.SetGlobalRandom(t, 1)
	var key [32]byte
	random, secrets := make([]byte, count*32), make([]byte, count*32)
	DrawSecret(&[32]byte{1}, &key)
	rand.Read(random)
	cryptotest.SetGlobalRandom(t, 1)
	DrawSecrets(&[32]byte{1}, secrets)
	for index := range count {
		expected := sha512.Sum512(slices.Concat(binary.BigEndian.AppendUint64(key[:], uint64(index)), random[32*index:][:32]))
		if actual := secrets[32*index:][:32]; !bytes.Equal(actual, expected[:32]) {
			t.Fatalf("secret %d is %x, expected %x", index, actual, expected[:32])
		}
	}
}

func TestStateDependsOnLongTermSecret(t *testing.T) {
	defer stateCount.Store(stateCount.Load())
	synctest.Test(t, func(t *testing.T) { // The clock does not advance.
		deriveState := func(longTermSecret string) (state [32]byte) {
			stateCount.Store(0)
			InitializeState(&state, []byte(longTermSecret))
			return state
		}
		first, repeated, second := deriveState("first"), deriveState("first"), deriveState("second")
		if first != repeated || first == second {
			t.Errorf("got states %x, %x and %x, expected only the first two to be equal", first, repeated, second)
		}
	})
}
