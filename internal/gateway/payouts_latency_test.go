package gateway

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/suite"
)

// slowRoundDuration is a single call's worst latency beside changing paused pairs, at a round trip of 80 ms.
const slowRoundDuration = 900 * time.Millisecond

type slowSigner struct{ logSigner }

func (s *slowSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	time.Sleep(slowRoundDuration)
	return s.logSigner.SignBatch(ctx, requests)
}

func (s *slowSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	time.Sleep(slowRoundDuration)
	return s.logSigner.GetReceipt(ctx, requestID)
}

func TestMixedBatchKeepsPromisedLatency(t *testing.T) {
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		handler := newPayoutHandler(&slowSigner{logSigner{messages: map[string][]byte{}}}, firstSecret)
		servePayouts(handler, formatPayout("logged"))
		startedAt := time.Now()
		replacement := formatPayout("replacement", `"reference"`, `"replaces": "logged", "reference"`)
		codes := servePayouts(handler, formatPayout("new"), formatPayout("logged", "12.5", "99"), replacement)
		if expected := "ok request_id_conflict ok"; codes != expected {
			t.Fatalf("codes are %s, expected %s", codes, expected)
		}
		suite.ExpectFailure(t, suite.KnownBug{Name: "mixed-batches-wait-in-series"}, func() error {
			if duration := time.Since(startedAt); duration >= 2*time.Second {
				return fmt.Errorf("the batch took %s, the promise is under 2 s", duration)
			}
			return nil
		})
	})
}
