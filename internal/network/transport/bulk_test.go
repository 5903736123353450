package transport

import (
	"bytes"
	"slices"
	"testing"
)

// drainLabels takes all frames as the writer does, and returns the first byte of each.
func drainLabels(t *testing.T, c *Conn) (labels []byte) {
	for {
		frames, cost, _ := c.takeFrames(nil)
		if c.queuedBytes -= cost; len(frames) == 0 {
			break
		}
		for _, frame := range frames {
			labels = append(labels, frame.data[0])
		}
	}
	if c.queuedBytes != 0 {
		t.Errorf("the empty queue counts %d bytes, expected 0", c.queuedBytes)
	}
	return labels
}

func newQueueOnlyConn(t *testing.T) *Conn {
	c := &Conn{lane: LaneClient, ctx: t.Context()}
	c.SetLimits(Limits{})
	return c
}

func TestFramesOvertakeBulkFramesExceptTheOneThatTheyDependOn(t *testing.T) {
	c := newQueueOnlyConn(t)
	for key, label := range []byte("ABC") {
		c.SendBulkFrame(uint64(key), bytes.Repeat([]byte{label}, 1<<20), nil)
	}
	_, cost, _ := c.takeFrames(nil)
	c.queuedBytes -= cost
	for key, label := range slices.Backward([]byte("abc")) {
		c.SendDependentFrame(uint64(key), []byte{label}, 0, nil)
	}
	c.SendUrgentFrame([]byte("U"), nil)
	c.SendDependentFrame(3, []byte("u"), 0, nil)
	if labels, expected := string(drainLabels(t, c)), "UauBbCc"; labels != expected {
		t.Errorf("got the frames %q after the first, expected %q", labels, expected)
	}
}

func TestBacklogOfOtherFramesLeavesBulkFramesATurn(t *testing.T) {
	const countPerTurn = maxBulkDelayBytes / dequeueBytes
	c := newQueueOnlyConn(t)
	c.SendBulkFrame(1, []byte("A"), nil)
	for range 2 * countPerTurn {
		c.SendFrame(make([]byte, dequeueBytes))
	}
	if index := bytes.IndexByte(drainLabels(t, c), 'A'); index != countPerTurn {
		t.Errorf("the bulk frame has index %d, expected %d", index, countPerTurn)
	}
}

func TestObsoleteBulkFrameIsDroppedAndItsDependentsAreShortened(t *testing.T) {
	c, hasEnded := newQueueOnlyConn(t), false
	shortenFrame := func([]byte) []byte { return []byte("s") }
	c.SendBulkFrame(1, []byte("A"), func() bool { return hasEnded })
	c.SendBulkFrame(2, []byte("B"), func() bool { return false })
	c.SendDependentFrame(1, []byte("aaaa"), 0, shortenFrame)
	c.SendDependentFrame(1, []byte("r"), 0, nil)
	c.SendDependentFrame(2, []byte("bbbb"), 0, shortenFrame)
	hasEnded = true
	if labels, expected := string(drainLabels(t, c)), "srBb"; labels != expected {
		t.Errorf("got the frames %q, expected %q", labels, expected)
	}
}
