package storage

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// openStoreWithoutBlocks returns a store with the last snapshot of source, whose backfill has not started.
func openStoreWithoutBlocks(t *testing.T, source *Store, peers Peers, sizes limits) *Store {
	directory := t.TempDir()
	copyTestSnapshot(t, source, source.GetHeight(), directory)
	store := assert.RequireValue(openWithLimits(t.Context(), directory, Options{Owner: testOwner, Peers: peers, Logger: slog.New(slog.DiscardHandler)}, sizes))
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// reorderingPeers answers the third request only once the fourth has arrived. Each true
// response follows one with the blocks of forger, which are consistent with each other.
type reorderingPeers struct {
	*testPeers
	forger        *Store
	requestCount  atomic.Int64
	fourthArrived chan struct{}
	mutex         sync.Mutex
	// forgeryErrors has the verdict on each false response.
	forgeryErrors []error
}

func (p *reorderingPeers) FetchRecords(ctx context.Context, requested RecordRange, verify func([][]byte) error) ([][]byte, error) {
	switch p.requestCount.Add(1) {
	case 3:
		select {
		case <-p.fourthArrived:
		case <-ctx.Done():
		}
	case 4:
		close(p.fourthArrived)
	}
	if err := verify(p.forger.ExportRecords(requested, 2*blockRequestBytes)); ctx.Err() == nil {
		p.mutex.Lock()
		p.forgeryErrors = append(p.forgeryErrors, err)
		p.mutex.Unlock()
	}
	records := p.source.ExportRecords(requested, 2*blockRequestBytes)
	return records, verify(records)
}

func TestBlocksAreRequestedAheadAndForgersAreBlamed(t *testing.T) {
	t.Parallel()
	const height = 500
	chain := newTestChain(41, height)
	source, forger := openTestStore(t, chain.buildStore(t, height)), openTestStore(t, newTestChain(42, height).buildStore(t, height))
	peers := &reorderingPeers{testPeers: newTestPeers(t, source), forger: forger, fourthArrived: make(chan struct{})}
	store := openStoreWithoutBlocks(t, source, peers, testLimits)
	assert.RequireNoError(t, store.backfillBlocks())
	for _, expected := range chain.blocks[1:] {
		if actual := assert.RequireValue(store.ReadHeader(expected.block.Block.Height)); actual.Block.ComputeDigest() != expected.block.Block.ComputeDigest() {
			t.Fatalf("block %d is not of the chain", actual.Block.Height)
		}
	}
	if len(peers.forgeryErrors) < 4 {
		t.Fatalf("%d false responses were checked, expected at least 4", len(peers.forgeryErrors))
	}
	for _, err := range peers.forgeryErrors {
		if err == nil || errors.Is(err, ErrUnprovenRequest) {
			t.Errorf("a false response has the verdict %v, expected blame", err)
		}
	}
}

func TestFetchedBlocksKeepOneCertificateInEachInterval(t *testing.T) {
	t.Parallel()
	const height, interval = 40, 8
	source, sizes := openTestStore(t, newTestChain(43, height).buildStore(t, height)), testLimits
	sizes.certificateInterval = interval
	store := openStoreWithoutBlocks(t, source, exportingPeers{source: source}, sizes)
	store.peers = acceptingPeers{store.peers}
	assert.RequireNoError(t, store.backfillBlocks())
	var certifiedHeights []uint64
	for next := uint64(height - 1); next > 0; next-- {
		if assert.RequireValue(store.ReadHeader(next)).Certificate != nil {
			certifiedHeights = append(certifiedHeights, next)
		}
	}
	// The first interval begins with block 40. The chain has no certificate at the multiples of 3.
	if expected := []uint64{32, 23, 14, 5}; !slices.Equal(certifiedHeights, expected) {
		t.Errorf("the blocks %v have certificates, expected %v", certifiedHeights, expected)
	}
}

// acceptingPeers accepts each certificate.
type acceptingPeers struct{ Peers }

func (acceptingPeers) VerifyFinalization(*protocol.Block, []byte) error { return nil }

// The progress file must not pass a block that the power loss erases.
func TestBlockBackfillSurvivesPowerLossAtEachSync(t *testing.T) {
	t.Parallel()
	const height = 40
	chain := newTestChain(44, height)
	source := openTestStore(t, chain.buildStore(t, height))
	options := Options{Owner: testOwner, Peers: exportingPeers{source: source}, Logger: slog.New(slog.DiscardHandler)}
	for syncCount, hasFinished := 0, false; !hasFinished; syncCount++ {
		disk := durabletest.NewDisk(t, uint64(syncCount))
		copyTestSnapshot(t, source, height, disk.Directory)
		store := assert.RequireValue(openWithLimits(t.Context(), disk.Directory, options, testLimits))
		disk.CutPowerAfter(syncCount)
		hasFinished = store.backfillBlocks() == nil && !disk.IsPowerLost()
		disk.CutPower()
		_ = store.Close()
		disk.Restart(durabletest.LoseAllWrites)
		store = assert.RequireValue(openWithLimits(t.Context(), disk.Directory, options, testLimits))
		assert.RequireNoError(t, store.backfillBlocks())
		for _, expected := range chain.blocks[1:] {
			if actual, err := store.ReadHeader(expected.block.Block.Height); err != nil || actual.Block.ComputeDigest() != expected.block.Block.ComputeDigest() {
				t.Fatalf("block %d is not restored after a power loss at sync %d: %v", expected.block.Block.Height, syncCount, err)
			}
		}
		assert.RequireNoError(t, store.Close())
	}
}

func TestPaddedBlockRecordIsRejected(t *testing.T) {
	t.Parallel()
	block := &storedBlock{FinalizedBlock: newEmptyBlock(7)}
	marshalBlock := func(certificateSize int) []byte {
		block.Certificate = make([]byte, certificateSize)
		return assert.RequireValue(block.marshalRecord())
	}
	honest := marshalBlock(372)
	assert.RequireValue(verifyBlockRecord(honest, 7, block.Block.ComputeDigest()))
	// A record of version 1 ends with Zstandard frames, of which a decoder skips this kind.
	skippableFrame := append([]byte{0x50, 0x2a, 0x4d, 0x18, 0, 4, 0, 0}, make([]byte, 1024)...)
	for _, padded := range [][]byte{marshalBlock(1024), slices.Concat(honest[:len(honest)-1], skippableFrame)} {
		_, err := verifyBlockRecord(padded, 7, block.Block.ComputeDigest())
		assert.CheckErrorText(t, err, "block 7 is padded")
	}
}

// A record of version 1 may be as large as its uncompressed envelopes, so this padding is no error.
func TestPaddingDoesNotCountAsReceivedBytes(t *testing.T) {
	t.Parallel()
	requests := protocol.NewEnvelopeBuilder("backend")
	for number := range 500 {
		requests.AddRequest(fmt.Sprint("a-long-request-id-", number), "key", []byte("message"))
	}
	envelope := requests.Sign(protocol.Digest{}, time.UnixMilli(0), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	block := newEmptyBlock(7).Block
	block.Envelopes = []protocol.EnvelopeRef{newTestRef(len(envelope))}
	block.Envelopes[0].Digest = assert.RequireValue(protocol.ParseEnvelope(envelope)).Digest
	builder := cryptobyte.NewBuilder(nil)
	addFields(builder, block.Marshal(), nil)
	compressed := assert.RequireValue(zstd.NewWriter(nil)).EncodeAll(envelope, nil)
	padding := make([]byte, len(envelope)-len(compressed))
	record := slices.Concat(builder.BytesOrPanic(), compressed, binary.LittleEndian.AppendUint32([]byte{0x50, 0x2a, 0x4d, 0x18}, uint32(len(padding))), padding)
	sequence := assert.RequireValue(new(chainStore).verifyBlockSequence([][]byte{record}, 7))
	if sequence.receivedBytes > uint64(len(record)/2) {
		t.Errorf("receivedBytes is %d, expected less than half of the record's %d", sequence.receivedBytes, len(record))
	}
}
