package derive_test

import (
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/crypto/derive"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

func newRoot(clusterID protocol.Digest, secret uint8) *derive.Root {
	publicKey := new(edwards25519.Point).ScalarBaseMult(curve.NewSmallScalar(secret)).Bytes()
	return assert.RequireValue(derive.NewRoot(clusterID, [32]byte(publicKey)))
}

func TestKeysMatchThePlainFormula(t *testing.T) {
	clusterID := protocol.Digest{1, 2, 3}
	roots := []*derive.Root{newRoot(clusterID, 5), newRoot(clusterID, 6)}
	for _, keyCount := range []int{1, 7, 8, 9, 128, 300} {
		keys := make([]derive.Key, keyCount)
		for i := range keys {
			keys[i] = derive.Key{Root: roots[i%2], ID: fmt.Appendf(nil, "m%s%d", strings.Repeat("-", i%60), i)}
		}
		derive.ComputeKeys(keys)
		for _, key := range keys {
			digest := sha512.Sum512(slices.Concat([]byte("custody/derived-key/v1"), clusterID[:], key.Root.PublicKey[:], []byte{byte(len(key.ID))}, key.ID))
			tweak := assert.RequireValue(new(edwards25519.Scalar).SetUniformBytes(digest[:]))
			expected := assert.RequireValue(new(edwards25519.Point).SetBytes(key.Root.PublicKey[:]))
			expected.Add(expected, new(edwards25519.Point).ScalarBaseMult(tweak))
			if key.Tweak.ConvertToLibrary().Equal(tweak) != 1 || key.PublicKey != [32]byte(expected.Bytes()) {
				t.Fatalf("key %s of %d has public key %x, expected %x", key.ID, keyCount, key.PublicKey, expected.Bytes())
			}
		}
	}
}

func TestRootNeedsPrimeOrder(t *testing.T) {
	for _, publicKey := range [][32]byte{{}, {1}, {2}} {
		if _, err := derive.NewRoot(protocol.Digest{}, publicKey); err == nil {
			t.Errorf("NewRoot accepted %x", publicKey)
		}
	}
}

func TestCacheGivesTheComputedKeys(t *testing.T) {
	roots, cache := []*derive.Root{newRoot(protocol.Digest{}, 5), newRoot(protocol.Digest{}, 6)}, new(derive.Cache)
	source := rand.New(rand.NewPCG(1, 1))
	// Among 4,000 keys, dozens of pairs share a slot.
	for range 100 {
		keys := make([]derive.Key, 100)
		for i := range keys {
			keys[i] = derive.Key{Root: roots[source.IntN(2)], ID: fmt.Append(nil, source.IntN(2000))}
		}
		expected := slices.Clone(keys)
		derive.ComputeKeys(expected)
		cache.ComputeKeys(keys)
		for i, key := range keys {
			if key.PublicKey != expected[i].PublicKey || key.Tweak != expected[i].Tweak {
				t.Fatalf("key %s has public key %x, expected %x", key.ID, key.PublicKey, expected[i].PublicKey)
			}
		}
	}
}

// BenchmarkComputeKeys draws batches from a million keys.
func BenchmarkComputeKeys(b *testing.B) {
	const keyCount = 1_000_000
	source := rand.New(rand.NewPCG(1, 1))
	for distribution, draw := range map[string]func() uint64{
		"zipf": rand.NewZipf(source, 1.1, 1, keyCount-1).Uint64, "uniform": func() uint64 { return source.Uint64N(keyCount) },
	} {
		root, keys := newRoot(protocol.Digest{}, 5), make([]derive.Key, keyCount)
		for i := range keys {
			keys[i] = derive.Key{Root: root, ID: fmt.Append(nil, "merchant-", draw())}
		}
		for _, batchSize := range []int{1, 250} {
			for variant, compute := range map[string]func([]derive.Key){"plain": derive.ComputeKeys, "cached": new(derive.Cache).ComputeKeys} {
				b.Run(fmt.Sprint(distribution, "/", batchSize, "/", variant), func(b *testing.B) {
					for offset := 0; b.Loop(); offset = (offset + batchSize) % keyCount {
						compute(keys[offset:][:batchSize])
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/key")
				})
			}
		}
	}
}
