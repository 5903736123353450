package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestBurstShrinksOnOverflowAndRecovers(t *testing.T) {
	const roundTrip, stripeCount, segmentSize = 30 * time.Millisecond, 32, 1000
	now, flight := time.Unix(1000, 0), flightLimit{}
	for _, phase := range []struct {
		duration                                  time.Duration
		retransmittingCount, expectedSegmentCount int
	}{
		{time.Second, stripeCount / 4, burstSegmentCount},
		{time.Second, stripeCount / 2, congestedSegmentCount},
		{congestionMemory - time.Second, 0, congestedSegmentCount},
		{2 * time.Second, 0, burstSegmentCount},
	} {
		for end := now.Add(phase.duration); now.Before(end); now = now.Add(roundTrip) {
			flight.updateLimit(now, roundTrip, stripeCount)
			flight.recordRetransmissions(now, phase.retransmittingCount)
		}
		if limit := flight.getStripeLimit(segmentSize); limit != phase.expectedSegmentCount*segmentSize {
			t.Errorf("got a limit of %d bytes after the phase %+v", limit, phase)
		}
	}
}

func TestUrgentFramesOvertakeABacklog(t *testing.T) {
	c := &Conn{lane: LaneClient, ctx: t.Context()}
	c.SetLimits(Limits{})
	for label := range byte(3) {
		c.SendFrame(bytes.Repeat([]byte{label}, dequeueBytes))
	}
	frames, _, _ := c.takeFrames(nil)
	c.SendUrgentFrame([]byte{3}, nil)
	c.SendUrgentFrame([]byte{4}, nil)
	for range 2 {
		frames, _, _ = c.takeFrames(frames)
	}
	var labels []byte
	for _, frame := range frames {
		labels = append(labels, frame.data[0])
	}
	if expected := []byte{0, 3, 4, 1, 2}; !slices.Equal(labels, expected) {
		t.Errorf("got the frames %v, expected %v", labels, expected)
	}
}

func TestStreamOfUrgentFramesLeavesTheOthersAShare(t *testing.T) {
	const urgentSize, otherCount = 1 << 20, 16
	c := &Conn{lane: LaneClient, ctx: t.Context()}
	c.SetLimits(Limits{})
	for range otherCount {
		c.SendFrame(make([]byte, dequeueBytes))
	}
	for range 2 {
		c.SendUrgentFrame(make([]byte, urgentSize), nil)
		if frames, _, _ := c.takeFrames(nil); len(frames) != 1+otherCount/2 || len(frames[0].data) != urgentSize {
			t.Fatalf("took %d frames, expected the urgent one and then %d others", len(frames), otherCount/2)
		}
	}
}

func TestBacklogOfUrgentFramesOvertakesOnlyUpToALimit(t *testing.T) {
	c := &Conn{lane: LaneClient, ctx: t.Context()}
	c.SetLimits(Limits{})
	for range 2 {
		c.SendFrame([]byte{0})
		for label := range byte(4) {
			c.SendUrgentFrame(bytes.Repeat([]byte{1 + label}, 1<<20), nil)
		}
		c.SendFrame([]byte{5})
		frames, _, _ := c.takeFrames(nil)
		var labels []byte
		for _, frame := range frames {
			labels = append(labels, frame.data[0])
		}
		if expected := []byte{1, 2, 0, 3, 4, 5}; !slices.Equal(labels, expected) {
			t.Fatalf("got the frames %v, expected %v", labels, expected)
		}
	}
}

func TestObsoleteFrameIsDroppedFromTheQueue(t *testing.T) {
	c := &Conn{lane: LaneClient, ctx: t.Context()}
	c.SetLimits(Limits{})
	hasEnded := false
	c.SendUrgentFrame([]byte{1}, func() bool { return hasEnded })
	c.SendUrgentFrame([]byte{2}, func() bool { return false })
	hasEnded = true
	frames, cost, _ := c.takeFrames(nil)
	if len(frames) != 1 || frames[0].data[0] != 2 || c.GetQueuedBytes() != cost {
		t.Fatalf("took %d frames with cost %d of %d queued bytes, expected only the second frame and no other bytes", len(frames), cost, c.GetQueuedBytes())
	}
}
