package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
)

// archivedHeightTimeout is how long a silent peer can delay FetchArchivedHeight.
const archivedHeightTimeout = 5 * time.Second

// FetchRecords implements storage.Peers.
func (s *Service) FetchRecords(ctx context.Context, requested storage.RecordRange, verify func(records [][]byte) error) (verified [][]byte, err error) {
	request := &wire.StoreRequest{Body: &wire.StoreRequest_Records{Records: &wire.RecordRange{Table: uint32(requested.Table), First: requested.First, Count: requested.Count, LocalOnly: requested.IsLocalOnly}}}
	if requested.Table == storage.TablePages {
		request.GetRecords().Digest = requested.Digest[:]
	}
	for _, id := range requested.Records {
		request.GetRecords().Records = append(request.GetRecords().Records, uint64(id))
	}
	if requested.IsBackground {
		waitForTurn := s.pacer.waitForTurn
		if requested.Table == storage.TableBlocks {
			waitForTurn = s.pacer.waitForBlockTurn
		}
		byteLimit, reservedBytes, err := waitForTurn(ctx)
		defer func() { s.pacer.chargeResponse(time.Now(), reservedBytes, countBytes(verified)) }()
		if err != nil {
			return nil, err
		}
		request.GetRecords().ByteLimit = uint32(byteLimit)
	}
	err = s.fetchVerified(ctx, request, 1, maxResponseBytes, func(response *wire.StoreResponse) (completeness, error) {
		records, err := getRecords(response, requested)
		if err != nil || len(records) == 0 {
			return absent, err
		}
		if err := verify(records); errors.Is(err, storage.ErrUnprovenRequest) {
			return judgeUnproven(ctx), nil
		} else if err != nil {
			return absent, err
		}
		verified = records
		if uint64(len(records)) < requested.Count && countBytes(records) < minResponseBytes {
			return partial, nil
		}
		return complete, nil
	})
	if verified == nil && err == nil {
		return nil, ctx.Err()
	}
	return verified, err
}

// judgeUnproven ends a fetch that its caller has abandoned, which must not lower the peer's rank.
func judgeUnproven(ctx context.Context) completeness {
	if ctx.Err() != nil {
		return complete
	}
	return absent
}

// FetchArchivedHeight implements storage.Peers. It returns the third-highest answer.
func (s *Service) FetchArchivedHeight(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, archivedHeightTimeout)
	defer cancel()
	var heights [protocol.PartyCount]uint64
	var requests sync.WaitGroup
	for i, peer := range protocol.AllParties.ListMembers() {
		requests.Go(func() {
			response, _ := s.fetchOffers(ctx, peer) // No answer counts as 0.
			heights[i] = response.GetArchivedHeight()
		})
	}
	requests.Wait()
	slices.Sort(heights[:])
	return heights[protocol.PartyCount-protocol.WeakQuorum]
}

func getRecords(response *wire.StoreResponse, requested storage.RecordRange) ([][]byte, error) {
	if requested.Table != storage.TableBlocks {
		return DecodeRecords(response.Records, requested.Count)
	}
	if uint64(len(response.Frames)) > requested.Count {
		return nil, fmt.Errorf("the response has %d blocks, expected at most %d", len(response.Frames), requested.Count)
	}
	return response.Frames, nil
}

// compressorCount goroutines compress the pieces of a large response, because a peer's requests are answered one at a time.
const compressorCount = 4

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(minResponseBytes))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(uint64(transport.LaneStore.GetMaxFrameSize())))
		return decoder
	})
)

// EncodeRecords returns the value of StoreResponse.records.
func EncodeRecords(records [][]byte) []byte {
	byteCount := 4*len(records) + countBytes(records)
	plain := make([]byte, 0, byteCount)
	for _, record := range records {
		plain = append(binary.BigEndian.AppendUint32(plain, uint32(len(record))), record...)
	}
	frames := slices.Collect(slices.Chunk(plain, max(byteCount/compressorCount+1, minResponseBytes)))
	var compressors sync.WaitGroup
	for i, piece := range frames {
		compressors.Go(func() { frames[i] = getCompressor().EncodeAll(piece, make([]byte, 0, len(piece))) })
	}
	compressors.Wait()
	return slices.Concat(frames...)
}

// DecodeRecords reverses EncodeRecords, for at most maxCount records.
func DecodeRecords(encoded []byte, maxCount uint64) (records [][]byte, err error) {
	var input cryptobyte.String
	if input, err = getDecompressor().DecodeAll(encoded, nil); err != nil {
		return nil, fmt.Errorf("decompress records: %w", err)
	}
	for !input.Empty() {
		var length uint32
		var record []byte
		if uint64(len(records)) == maxCount || !input.ReadUint32(&length) || !input.ReadBytes(&record, int(length)) {
			return nil, fmt.Errorf("record %d is truncated or exceeds the %d requested", len(records), maxCount)
		}
		records = append(records, record)
	}
	return records, nil
}
