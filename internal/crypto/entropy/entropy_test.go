package entropy

import (
	"bytes"
	"testing"
	"testing/cryptotest"

	"golang.org/x/crypto/chacha20"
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

func TestSecretsOfOneDrawAreTheKeyStreamOfOneSecret(t *testing.T) {
	const count = 19
	var key [32]byte
	expectedState, expected := [32]byte{1}, make([]byte, 32*count)
	cryptotest.SetGlobalRandom(t, 1)
	DrawSecret(&expectedState, &key)
	stream, err := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize))
	if err != nil {
		t.Fatal(err)
	}
	stream.XORKeyStream(expected, expected)

	state, actual := [32]byte{1}, bytes.Repeat([]byte{0xff}, 32*count) // Earlier contents must not matter.
	cryptotest.SetGlobalRandom(t, 1)
	DrawSecrets(&state, count, func(index int) *[32]byte { return (*[32]byte)(actual[32*index:]) })
	if !bytes.Equal(actual, expected) || state != expectedState {
		t.Errorf("got secrets %x and state %x, expected %x and %x", actual, state, expected, expectedState)
	}
}

// Callers erase only the stack, so the key and the cipher must not move to the heap.
func TestDrawSecretsDoesNotAllocate(t *testing.T) {
	var state, secret [32]byte
	if count := testing.AllocsPerRun(10, func() { DrawSecrets(&state, 3, func(int) *[32]byte { return &secret }) }); count != 0 {
		t.Errorf("DrawSecrets allocates %v times, expected 0", count)
	}
}
