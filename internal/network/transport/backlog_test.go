package transport

import (
	"testing"
	"time"
)

func TestBacklogDurationGrowsOnlyWhileThePeerLimitsTheWriter(t *testing.T) {
	const frameCount, frameSize, minDuration = 40, 1 << 20, 20 * time.Millisecond
	isMeasured, isReceived := make(chan struct{}), make(chan struct{})
	conn, err := dialAs(t, "client", startServer(t, func(conn *Conn) {
		for range frameCount {
			select {
			case <-isMeasured:
			case <-time.After(minDuration):
			}
			if _, err := conn.ReceiveFrame(); err != nil {
				return
			}
		}
		close(isReceived)
		<-conn.Context().Done()
	}), LaneClient)
	if err != nil {
		t.Fatal(err)
	}
	frame := make([]byte, frameSize)
	for range frameCount {
		conn.SendFrame(frame)
	}
	for conn.GetBacklogDuration() < minDuration {
		if conn.GetQueuedBytes() == 0 {
			t.Fatalf("the queue emptied with a backlog duration below %s, expected the slow reader to raise it", minDuration)
		}
		time.Sleep(time.Millisecond)
	}
	close(isMeasured)
	<-isReceived
	for deadline := time.Now().Add(10 * time.Second); conn.GetBacklogDuration() != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("backlog duration is %s with %d queued bytes, expected 0", conn.GetBacklogDuration(), conn.GetQueuedBytes())
		}
	}
}
