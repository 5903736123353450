package protocol_test

import (
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// This file has the alternative to packed frames: Zstandard over one envelope.

var (
	zstdEncoder = assert.RequireValue(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)))
	zstdDecoder = assert.RequireValue(zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true)))
)

func compressEnvelope(envelope *protocol.Envelope) []byte {
	return zstdEncoder.EncodeAll(envelope.Bytes, nil)
}

func BenchmarkZstandardEncode(b *testing.B) {
	runFrameBenchmark(b, func(envelope *protocol.Envelope) (int, func()) {
		return len(compressEnvelope(envelope)), func() { compressEnvelope(envelope) }
	})
}

func BenchmarkZstandardDecode(b *testing.B) {
	runFrameBenchmark(b, func(envelope *protocol.Envelope) (int, func()) {
		frame := compressEnvelope(envelope)
		return len(frame), func() { assert.RequireValue(zstdDecoder.DecodeAll(frame, make([]byte, 0, len(envelope.Bytes)))) }
	})
}

func TestZstandardSizeConfirmsAGuess(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	requests := generateRequests(generateRealisticPayout, 20)
	victim := assert.RequireValue(receipt.ParsePayout(requests[10].Message))
	measureGuess := func(account string) (total int) {
		guess := receipt.Payout{RequestID: "guess", Amount: victim.Amount, Beneficiary: "B", Account: account}
		for range 20 {
			total += len(compressEnvelope(signRequests(append(requests, buildPayoutRequest(guess, random))...)))
		}
		return total / 20
	}
	right, wrong := measureGuess(victim.Account), measureGuess(generateIBAN(random))
	t.Logf("the right guess gives %d bytes, and a wrong one %d", right, wrong)
	if right >= wrong-5 {
		t.Error("the sizes do not confirm the guess")
	}
}
