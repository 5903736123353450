package ordering

import (
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

func TestAnswerRateFollowsSpareCapacity(t *testing.T) {
	const answerSize = 40 << 10
	pacer, now := answerPacer{bytesPerSecond: minAnswerRate}, time.Unix(1, 0)
	// measureRate returns the bytes that are sent in the last of secondCount seconds.
	measureRate := func(secondCount int, isCongested bool) (sentBytes int) {
		for range secondCount {
			sentBytes = 0
			for end := now.Add(time.Second); now.Before(end); sentBytes += answerSize {
				if sendAt := pacer.chargeAnswer(now, answerSize, isCongested); sendAt.After(now) {
					now = sendAt
				}
			}
		}
		return sentBytes
	}
	if rate := measureRate(5, false); rate < maxAnswerRate*9/10 || rate > maxAnswerRate*11/10 {
		t.Errorf("rate without congestion is %d, expected %d", rate, maxAnswerRate)
	}
	if rate := measureRate(3, true); rate < minAnswerRate*9/10 || rate > minAnswerRate*11/10 {
		t.Errorf("rate with congestion is %d, expected %d", rate, minAnswerRate)
	}
}

func FuzzDecodeControl(f *testing.F) {
	f.Add(transport.Marshal(&wire.Control{
		Acknowledgements: &wire.Acknowledgements{Digests: make([]byte, digestSize), Sizes: []uint32{1}, Fetched: []bool{true}, NotAfterMs: []uint64{1}},
		Queries:          &wire.EnvelopeQueries{Digests: make([]byte, digestSize), Heights: []uint64{1}},
	}))
	f.Add(transport.Marshal(&wire.Control{Acknowledgements: &wire.Acknowledgements{Digests: make([]byte, digestSize), Sizes: []uint32{1}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var control wire.Control
		if transport.Unmarshal(frame, &control) != nil {
			return
		}
		if message, err := decodeControl(&control); err == nil && max(len(message.Acknowledgements), len(message.Queries)) > maxDigestsPerMessage {
			t.Fatalf("decoded %d acknowledgements and %d queries", len(message.Acknowledgements), len(message.Queries))
		}
	})
}
