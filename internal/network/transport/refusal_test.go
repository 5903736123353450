package transport

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/purlane/custody/test/assert"
)

func TestRefusedClientRedialsAfterTheStatedDelay(t *testing.T) {
	const dialCount, delay = 3, 400 * time.Millisecond
	endpoint := startServer(t, func(conn *Conn) { conn.Refuse(&Refusal{CauseTooManyClients, delay}) })
	identity, _ := newTestIdentity(t, "client")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startTime, count := time.Now(), 0
	identity.Maintain(ctx, endpoint, LaneClient, slog.New(slog.DiscardHandler), func(conn *Conn) {
		echoFrames(conn)
		if count++; count == dialCount {
			cancel()
		}
	})
	if duration := time.Since(startTime); duration < (dialCount-1)*delay {
		t.Errorf("%d refused dials took %s, expected at least %s", dialCount, duration, (dialCount-1)*delay)
	}
}

func TestRefusalReachesADialerThatKeepsSending(t *testing.T) {
	sent := Refusal{CauseNoSocket, time.Hour}
	conn := assert.RequireValue(dialAs(t, "client", startServer(t, func(conn *Conn) { conn.Refuse(&sent) }), LaneClient))
	for range 4 {
		assert.RequireNoError(t, conn.SendFrameWait(make([]byte, 1<<20)))
	}
	_, err := conn.ReceiveFrame()
	if refusal, _ := errors.AsType[*Refusal](err); refusal == nil || *refusal != (Refusal{CauseNoSocket, MaxRedialDelay}) {
		t.Errorf("got the error %#v, expected cause %d and the delay %s", err, CauseNoSocket, MaxRedialDelay)
	}
}

func TestListenerCannotDelayARedialBeyondTheLimit(t *testing.T) {
	if delay := decodeRefusal(0x1ffff).RedialDelay; delay != MaxRedialDelay {
		t.Errorf("the delay is %s, expected %s", delay, MaxRedialDelay)
	}
}
