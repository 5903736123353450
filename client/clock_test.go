package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func TestWrongLocalClockBlamesNoParty(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"sign": func(ctx context.Context, client *Client) error {
			_, err := client.Sign(ctx, newRequest("a"))
			return err
		},
		"cancel": func(ctx context.Context, client *Client) error {
			_, err := client.Cancel(ctx, "a", testKeyID)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.mutex.Lock()
			c.clockLead = time.Minute
			c.mutex.Unlock()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var resultCount atomic.Int32
			c.setBehavior(protocol.AllParties, rewriteProofs(func(*wire.JobResult) {
				if resultCount.Add(1) > 3*protocol.PayoutThreshold {
					cancel()
				}
			}))
			callErr, _ := errors.AsType[*Error](call(ctx, c.client))
			requireCode(t, callErr, CodeUnavailable)
			if count := c.readMetric("custody_coordinator_faults_total", "invalid_share"); count != 0 {
				t.Errorf("%v invalid shares are counted, expected 0", count)
			}
		})
	}
}
