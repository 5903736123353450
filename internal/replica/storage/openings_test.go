package storage

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// buildPayoutStore logs blocks of two envelopes, of which its cache holds only the last. It also returns the opening of each entry.
func buildPayoutStore(t testing.TB, blockCount, envelopeSize int) (store *Store, openings [][]byte) {
	sizes := getDefaultLimits()
	sizes.blockCacheBytes = 0
	store = openTestStoreWithLimits(t, t.TempDir(), nil, sizes)
	submitterKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for height := range uint64(blockCount) {
		block := newEmptyBlock(height + 1)
		var frames [][]byte
		var entries [2][]Entry
		for position := range entries {
			builder := protocol.NewEnvelopeBuilder("submitter")
			for i := range envelopeSize {
				number := len(openings) + i
				builder.AddRequest(fmt.Sprint("id-", number), "key", fmt.Appendf(nil, `{"account":"%020d","amount":"%d.00","beneficiary":"Merchant %[2]d Trading GmbH","currency":"EUR",`+
					`"key_id":"key","reference":"Settlement of invoice %012[2]d","request_id":"id-%[2]d","type":"custody/payout/v2"}`, 7919*number, number))
			}
			envelope := assert.RequireValue(protocol.ParseEnvelope(builder.Sign(protocol.Digest{}, time.UnixMilli(0), submitterKey)))
			for _, request := range envelope.Requests {
				entry := newRequestEntry(string(request.ID))
				entry.Attachment, entry.AttachmentOffset = request.Opening, request.OpeningOffset
				entries[position], openings = append(entries[position], entry), append(openings, request.Opening)
			}
			frames, block.Block.Envelopes = append(frames, envelope.Frame), append(block.Block.Envelopes, newTestRef(len(envelope.Bytes)))
		}
		assert.RequireNoError(t, store.AppendBlock(block, frames))
		for position := range entries {
			assert.RequireNoError(t, store.AppendEntries(height+1, position, entries[position]))
		}
	}
	return store, openings
}

func TestOpeningsAreReadInAnyOrder(t *testing.T) {
	store, expected := buildPayoutStore(t, 4, 20)
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		indexes := make([]uint64, count)
		for i := range indexes {
			indexes[i] = random.Uint64N(uint64(len(expected)))
		}
		for i, opening := range assert.RequireValue(store.ReadOpenings(indexes)) {
			if !bytes.Equal(opening, expected[indexes[i]]) {
				t.Fatalf("entry %d has the opening %q, expected %q", indexes[i], opening, expected[indexes[i]])
			}
		}
	}
}

// The allocated bytes stand for the work: reading a block or decoding an envelope for each entry would take 60 times as much.
func TestInterleavedOpeningsReadEachEnvelopeOnce(t *testing.T) {
	const envelopeSize, maxByteCount = protocol.MaxEnvelopeRequests, 2 << 20
	store, _ := buildPayoutStore(t, 3, envelopeSize)
	indexes := make([]uint64, 128)
	for i := range indexes {
		indexes[i] = uint64(i%2*2*envelopeSize + 15*i)
	}
	assert.RequireValue(store.ReadOpenings(indexes)) // The first read hashes the tree.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	assert.RequireValue(store.ReadOpenings(indexes))
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > maxByteCount {
		t.Errorf("%d openings of two envelopes allocated %d bytes, expected at most %d", len(indexes), byteCount, maxByteCount)
	}
}

// A check of the store has a reader for each core.
func TestAlternatingReadersDecodeEachEnvelopeOnce(t *testing.T) {
	const envelopeSize, maxByteCount = protocol.MaxEnvelopeRequests, 4 << 20
	store, expected := buildPayoutStore(t, 3, envelopeSize)
	assert.RequireValue(store.ReadEntry(0)) // The first read hashes the tree.
	readers := []*Reader{store.NewReader(t.Context(), ReachLocal), store.NewReader(t.Context(), ReachLocal)}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i := range 128 {
		index := i%2*2*envelopeSize + i
		if records := assert.RequireValue(readers[i%2].ReadRecords([]uint64{uint64(index)})); !bytes.Equal(records[0].Attachment, expected[index]) {
			t.Fatalf("entry %d has the opening %q, expected %q", index, records[0].Attachment, expected[index])
		}
	}
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > maxByteCount {
		t.Errorf("two readers of one envelope each allocated %d bytes, expected at most %d", byteCount, maxByteCount)
	}
}

// BenchmarkScatteredOpenings reads random entries of 131,072, whose blocks are not cached.
func BenchmarkScatteredOpenings(b *testing.B) {
	const entryCount = 1 << 17
	for _, envelopeSize := range []int{512, protocol.MaxEnvelopeRequests} {
		store, _ := buildPayoutStore(b, entryCount/2/envelopeSize, envelopeSize)
		for _, readSize := range []int{1, 128} {
			b.Run(fmt.Sprintf("envelope=%d/read=%d", envelopeSize, readSize), func(b *testing.B) {
				random, indexes := rand.New(rand.NewPCG(1, 2)), make([]uint64, readSize)
				for b.Loop() {
					for i := range indexes {
						indexes[i] = random.Uint64N(entryCount)
					}
					assert.RequireValue(store.ReadOpenings(indexes))
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*readSize), "µs/item")
			})
		}
	}
}
