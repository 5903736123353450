package storage

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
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
				logged := receipt.RequestEntry{KeyID: request.KeyID, RequestID: request.ID, SubmitterID: []byte("submitter")}
				logged.Commitment = receipt.ComputeCommitment(request.Opening[:protocol.SaltSize], request.GetMessage())
				entry := Entry{Data: logged.Append(nil), RequestID: request.ID, KeyNumber: 1, Attachment: request.Opening, AttachmentOffset: request.OpeningOffset}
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
	store, expected := buildPayoutStore(t, 4, 100)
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

func TestIndexedEnvelopesNeedNoWholeBlock(t *testing.T) {
	const envelopeSize = 200
	store, expected := buildPayoutStore(t, 3, envelopeSize)
	for index := range uint64(4 * envelopeSize) {
		leaves := []*leaf{assert.RequireValue(store.readLeaf(index))}
		actual := store.blocks.readIndexedOpenings(leaves)
		if isFirstRead := index%envelopeSize == 0; isFirstRead && actual == nil {
			actual = assert.RequireValue(store.readEnvelopeOpenings(leaves))
		}
		if len(actual) != 1 || !bytes.Equal(actual[0], expected[index]) {
			t.Fatalf("entry %d has the openings %q, expected %q", index, actual, expected[index])
		}
	}
}

func TestIndexedEnvelopesYieldNoCorruptOpening(t *testing.T) {
	const envelopeSize = 70
	store, expected := buildPayoutStore(t, 2, envelopeSize)
	path := store.blocks.table.GetSegmentPath(0)
	record := assert.RequireValue(store.blocks.table.Read(1))
	recordOffset := bytes.Index(assert.RequireValue(os.ReadFile(path)), record)
	refusalCount := 0
	for offset := 0; offset < len(record); offset += 37 {
		assert.RequireValue(store.ReadOpenings([]uint64{envelopeSize - 1, 2*envelopeSize - 1}))
		flipBit(t, path, int64(recordOffset+offset))
		for index := uint64(offset % 5); index < 2*envelopeSize; index += 5 {
			store.blocks.lastRead.Store(nil)
			actual, err := store.ReadOpenings([]uint64{index})
			if errors.Is(err, ErrCorrupt) {
				refusalCount++
			} else if err != nil || !bytes.Equal(actual[0], expected[index]) {
				t.Fatalf("with a flipped bit at offset %d, entry %d has the openings %q and the error %v, expected %q", offset, index, actual, err, expected[index])
			}
		}
		flipBit(t, path, int64(recordOffset+offset))
	}
	if refusalCount == 0 {
		t.Error("no flipped bit caused ErrCorrupt")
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

// BenchmarkScatteredOpenings reads random entries of 131,072, whose blocks are not cached. Without indexes
// of frames, each read is the first of its envelope, as in a long log.
func BenchmarkScatteredOpenings(b *testing.B) {
	const entryCount = 1 << 17
	for _, envelopeSize := range []int{512, protocol.MaxEnvelopeRequests} {
		store, _ := buildPayoutStore(b, entryCount/2/envelopeSize, envelopeSize)
		for _, test := range []struct {
			readSize  int
			isIndexed bool
		}{{1, false}, {1, true}, {128, false}, {128, true}} {
			readSize := test.readSize
			b.Run(fmt.Sprintf("envelope=%d/read=%d/indexed=%t", envelopeSize, readSize, test.isIndexed), func(b *testing.B) {
				random, indexes := rand.New(rand.NewPCG(1, 2)), make([]uint64, readSize)
				store.blocks.indexedFrames = make(slotCache[indexedFrame], indexedFrameSlots)
				for b.Loop() {
					for i := range indexes {
						indexes[i] = random.Uint64N(entryCount)
					}
					if !test.isIndexed {
						store.blocks.indexedFrames = make(slotCache[indexedFrame], 1)
					}
					assert.RequireValue(store.ReadOpenings(indexes))
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*readSize), "µs/item")
			})
		}
	}
}
