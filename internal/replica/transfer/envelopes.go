package transfer

import (
	"context"
	"fmt"
	"runtime"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// FetchEnvelopes returns the envelopes at a non-empty prefix of locations, which
// must come from proven blocks. Each envelope matches its digest.
func (s *Service) FetchEnvelopes(ctx context.Context, locations []protocol.EnvelopeLocation) (envelopes []*protocol.Envelope, err error) {
	requested, decodedBytes := new(wire.EnvelopeRange), 0
	for _, location := range locations {
		requested.Heights = append(requested.Heights, location.Height)
		requested.Positions = append(requested.Positions, uint32(location.Position))
		decodedBytes += int(location.Size)
	}
	request := &wire.StoreRequest{Body: &wire.StoreRequest_Envelopes{Envelopes: requested}}
	err = s.fetchVerified(ctx, request, 1, decodedBytes, func(response *wire.StoreResponse) (completeness, error) {
		var parsed []*protocol.Envelope
		var err error
		s.RunRangeWork(func() { parsed, err = parseEnvelopes(response.Frames, locations) })
		if err != nil || len(parsed) == 0 {
			return absent, err
		}
		envelopes = parsed
		if len(parsed) < len(locations) {
			return partial, nil
		}
		return complete, nil
	})
	s.recordEnvelopes(envelopes)
	return envelopes, err
}

// RunRangeWork calls work, which decodes or prepares a range, on one of the cores that the chain leaves free.
// The scheduler has no priorities, so a serial stage would otherwise queue behind a whole window of ranges after each wait.
func (s *Service) RunRangeWork(work func()) {
	s.rangeWorkCount.Add(1)
	defer s.rangeWorkCount.Add(-1)
	s.rangePermits <- struct{}{}
	defer func() { <-s.rangePermits }()
	work()
}

func countRangePermits() int {
	// One core sequences, one hashes, and one runs the event loop and the connections.
	const reservedCoreCount, minPermitCount = 3, 2
	return max(runtime.GOMAXPROCS(0)-reservedCoreCount, minPermitCount)
}

func parseEnvelopes(frames [][]byte, locations []protocol.EnvelopeLocation) ([]*protocol.Envelope, error) {
	if len(frames) > len(locations) {
		return nil, fmt.Errorf("the response has %d envelopes, expected at most %d", len(frames), len(locations))
	}
	envelopes := make([]*protocol.Envelope, len(frames))
	for i, frame := range frames {
		location := locations[i]
		// The size is checked first, so that a peer cannot make this party decode more than was ordered.
		if size, err := protocol.GetDecodedSize(frame); err != nil || size != int(location.Size) {
			return nil, fmt.Errorf("envelope %d of block %d has %d bytes, expected %d", location.Position, location.Height, size, location.Size)
		}
		envelope, err := protocol.ParseFrame(frame)
		if err != nil {
			return nil, fmt.Errorf("envelope %d of block %d: %w", location.Position, location.Height, err)
		}
		if envelope.Digest != location.Digest {
			return nil, fmt.Errorf("envelope %d of block %d has digest %s, expected %s", location.Position, location.Height, envelope.Digest, location.Digest)
		}
		envelopes[i] = envelope
	}
	return envelopes, nil
}
