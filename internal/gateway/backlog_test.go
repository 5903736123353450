package gateway

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// sizedConn returns readSize bytes from each read.
type sizedConn struct {
	net.Conn
	readSize int
}

func (c *sizedConn) Read([]byte) (int, error) { return c.readSize, nil }

// readFor reads full buffers for duration, and then a partial one.
func readFor(conn *backlogConn, duration time.Duration) {
	buffer, input := make([]byte, 2), conn.Conn.(*sizedConn)
	input.readSize = len(buffer)
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
		_, _ = conn.Read(buffer)
	}
	input.readSize = 1
	_, _ = conn.Read(buffer)
}

func TestCallWaitsForTheBacklogOfItsConnection(t *testing.T) {
	const arrival = 2 * maxBacklogAge
	for _, test := range []struct {
		name                   string
		backlog, expectedDelay time.Duration
		isSigned               bool
	}{
		{"no backlog", 0, 0, true},
		{"short backlog", arrival + maxDeferral/2, maxDeferral / 2, true},
		{"lasting backlog", arrival + 2*maxDeferral, maxDeferral, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn := &backlogConn{Conn: new(sizedConn)}
			go readFor(conn, test.backlog)
			time.Sleep(arrival)
			start, isSigned := time.Now(), false
			_, err := conn.signInTurn(t.Context(), func(context.Context) (*receipt.Receipt, error) {
				isSigned = true
				return nil, nil
			})
			if delay := time.Since(start); delay != test.expectedDelay || isSigned != test.isSigned || (err == nil) != isSigned {
				t.Errorf("%s: signed is %t after %s with error %v, expected %t after %s", test.name, isSigned, delay, err, test.isSigned, test.expectedDelay)
			}
			time.Sleep(test.backlog)
		})
	}
}

func TestRefusalIsDelayedOnlyWhileCallersTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := new(backlogConn)
		requireDelay := func(expected time.Duration) {
			t.Helper()
			start := time.Now()
			_, _ = conn.signInTurn(t.Context(), func(context.Context) (*receipt.Receipt, error) {
				return nil, client.Errorf(client.CodeOverloaded, "full")
			})
			if delay := time.Since(start); delay != expected {
				t.Errorf("the refusal took %s, expected %s", delay, expected)
			}
		}
		requireDelay(0)
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		_, _ = conn.signInTurn(ended, func(ctx context.Context) (*receipt.Receipt, error) { return nil, ctx.Err() })
		requireDelay(refusalDelay)
		requireDelay(0)
	})
}
