package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDeferredFrameWaitsForAnotherFrameOrItsDelay(t *testing.T) {
	const longDelay, shortDelay = time.Second, time.Millisecond
	for name, test := range map[string]struct {
		endWait       func(*Conn)
		expectedDelay time.Duration
	}{
		"nothing":       {func(*Conn) {}, longDelay},
		"frame":         {func(conn *Conn) { conn.SendFrame([]byte("next")) }, 0},
		"shorter delay": {func(conn *Conn) { conn.SendDeferredFrame([]byte("next"), shortDelay) }, shortDelay},
		"longer delay":  {func(conn *Conn) { conn.SendDeferredFrame([]byte("next"), 2*longDelay) }, longDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn := &Conn{lane: LaneClient, ctx: t.Context(), enqueued: make(chan struct{}, 1), flushTimer: time.NewTimer(time.Hour)}
			conn.SetLimits(Limits{})
			for round := range 2 {
				sentAt := time.Now()
				conn.SendDeferredFrame([]byte("deferred"), longDelay)
				test.endWait(conn)
				select {
				case <-conn.enqueued:
				case <-conn.flushTimer.C:
				}
				if delay := time.Since(sentAt); delay != test.expectedDelay {
					t.Errorf("with %s the writer woke after %s in round %d, expected %s", name, delay, round, test.expectedDelay)
				}
				conn.takeFrames(nil)
			}
		})
	}
}
