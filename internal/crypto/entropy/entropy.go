// Package entropy derives secret random values from crypto/rand and a long-term
// secret, as RFC 8937 recommends. They stay secret and distinct if crypto/rand
// is predictable or repeats its output.
package entropy

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"os"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/crypto/sha2"
)

const domain = "custody/entropy/v1"

// stateCount distinguishes the states that one process initializes.
var stateCount atomic.Uint64

// InitializeState derives state from longTermSecret. The time, the process ID
// and a counter keep two states distinct even if crypto/rand repeats.
func InitializeState(state *[32]byte, longTermSecret []byte) {
	input := []byte(domain)
	for _, value := range []uint64{uint64(time.Now().UnixNano()), uint64(os.Getpid()), stateCount.Add(1)} {
		input = binary.BigEndian.AppendUint64(input, value)
	}
	mac := hmac.New(sha256.New, longTermSecret)
	mac.Write(input)
	mac.Sum(state[:0])
}

// DrawSecret sets state ‖ secret to SHA-512(state ‖ 32 bytes of crypto/rand).
// The new state reveals no earlier secret.
func DrawSecret(state, secret *[32]byte) {
	var buffer [sha512.Size]byte
	defer clear(buffer[:])
	rand.Read(buffer[copy(buffer[:], state[:]):])
	buffer = sha512.Sum512(buffer[:])
	copy(secret[:], buffer[copy(state[:], buffer[:]):])
}

// DrawSecrets fills secrets with values of 32 bytes. Each is the first half of SHA-512(key ‖ its
// index ‖ its own 32 bytes of crypto/rand), where key is one result of DrawSecret. The caller must
// erase the stack.
func DrawSecrets(state *[32]byte, secrets []byte) {
	var key [32]byte
	defer clear(key[:])
	DrawSecret(state, &key)
	rand.Read(secrets)
	sha2.Sum512Secrets(len(secrets)/32, func(input []byte, index int) []byte {
		return append(binary.BigEndian.AppendUint64(append(input, key[:]...), uint64(index)), secrets[32*index:][:32]...)
	}, func(index int, digest *[sha512.Size]byte) { copy(secrets[32*index:][:32], digest[:]) })
}
