package sha2

import (
	"bytes"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"
)

func requireStandardDigests(t *testing.T, inputs [][]byte) {
	t.Helper()
	appendInput := func(buffer []byte, index int) []byte { return append(buffer, inputs[index]...) }
	digests256, digests512 := make([][sha256.Size]byte, len(inputs)), make([][sha512.Size]byte, len(inputs))
	Sum256All(digests256, appendInput)
	Sum512All(len(inputs), appendInput, func(index int, digest *[sha512.Size]byte) { digests512[index] = *digest })
	for index, input := range inputs {
		if digests256[index] != sha256.Sum256(input) || digests512[index] != sha512.Sum512(input) {
			t.Fatalf("input %d of %d, with %d bytes, has a wrong digest", index, len(inputs), len(input))
		}
	}
}

func TestDigestsEqualTheStandardLibrarys(t *testing.T) {
	source, data := rand.NewChaCha8([32]byte{}), make([]byte, 20_000)
	_, _ = source.Read(data)
	random := rand.New(source)
	inputs := [][]byte{data}
	for size := range 3 * sha512.BlockSize {
		inputs = append(inputs, data[random.IntN(1000):][:size])
	}
	requireStandardDigests(t, inputs)
	for count := range 3 * maxLaneCount {
		random.Shuffle(len(inputs), func(i, j int) { inputs[i], inputs[j] = inputs[j], inputs[i] })
		requireStandardDigests(t, inputs[:count])
	}
}

func FuzzDigests(f *testing.F) {
	f.Add(bytes.Repeat([]byte("input,longer input,"), 20))
	f.Fuzz(func(t *testing.T, data []byte) { requireStandardDigests(t, bytes.Split(data, []byte(","))) })
}

// Two runs that differ only in their inputs must leave the same bytes in the hasher.
// Sum512All is the control.
func TestSum512SecretsLeavesNoSecret(t *testing.T) {
	h := acquireHasher()
	hashers.Put(h) // The next call acquires it.
	for _, count := range []int{1, 5, 2*maxLaneCount + 1} {
		for isErased, sumAll := range map[bool]func(int, AppendInput, UseDigest){true: Sum512Secrets, false: Sum512All} {
			var contents [2][]byte
			for run := range contents {
				sumAll(count, func(buffer []byte, index int) []byte {
					return append(buffer, bytes.Repeat([]byte{byte(run + index)}, MaxSecretSize-index)...)
				}, func(int, *[sha512.Size]byte) {})
				contents[run] = slices.Concat(h.digest[:], unsafe.Slice((*byte)(unsafe.Pointer(h.lanes)), unsafe.Sizeof(*h.lanes)))
				for _, input := range h.inputs {
					contents[run] = append(contents[run], input[:cap(input)]...)
				}
			}
			if bytes.Equal(contents[0], contents[1]) != isErased {
				t.Errorf("%d inputs: equality of the hashers is %t, expected %t", count, !isErased, isErased)
			}
		}
	}
}

func BenchmarkHashes(b *testing.B) {
	for _, size := range []int{65, 256} {
		input, digests := make([]byte, size), make([][sha256.Size]byte, 256)
		appendInput := func(buffer []byte, _ int) []byte { return append(buffer, input...) }
		for _, variant := range []struct {
			name      string
			hashCount int
			run       func()
		}{
			{"sha256", 1, func() { sha256.Sum256(input) }},
			{"Sum256All", len(digests), func() { Sum256All(digests, appendInput) }},
			{"sha512", 1, func() { sha512.Sum512(input) }},
			{"Sum512All", len(digests), func() { Sum512All(len(digests), appendInput, func(int, *[sha512.Size]byte) {}) }},
		} {
			b.Run(fmt.Sprint(variant.name, "/", size), func(b *testing.B) {
				for b.Loop() {
					variant.run()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*variant.hashCount), "ns/hash")
			})
		}
	}
}
