package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/suite"
)

// stallingSigner answers the lookup of an ID that starts with stalled only at resumeAt, as if a stall had begun
// just after the call's other answers. The lookup of an ID that starts with old reports a wait for an archive.
type stallingSigner struct {
	logSigner
	resumeAt time.Time
}

func (s *stallingSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	onArchiveWait := sdk.GetArchiveWaitCallback(ctx)
	if strings.HasPrefix(requestID, "old") {
		onArchiveWait()
	}
	if strings.HasPrefix(requestID, "stalled") {
		if err := wait.SleepFor(ctx, time.Until(s.resumeAt)); err != nil {
			return nil, err
		}
	}
	if requestID == "late-report" {
		time.AfterFunc(time.Millisecond, onArchiveWait)
	}
	return s.logSigner.GetReceipt(ctx, requestID)
}

func TestLookupsOfPayoutsWaitForTheEndOfAStall(t *testing.T) {
	replacement := formatReplacement("b", "stalled", "BANKDEFF")
	for name, c := range map[string]struct {
		payouts       []string
		expectedCodes string
	}{
		"new payout":            {[]string{replacement, formatPayout("c")}, "ok ok"},
		"another replacement":   {[]string{replacement, formatReplacement("c", "recent", "BANKDEFF")}, "ok ok"},
		"conflict":              {[]string{formatPayout("stalled", "12.5", "1"), formatPayout("c")}, "request_id_conflict ok"},
		"archive has answered":  {[]string{replacement, formatReplacement("c", "old", "BANKDEFF")}, "ok ok"},
		"report after a result": {[]string{replacement, formatReplacement("c", "late-report", "BANKDEFF")}, "ok ok"},
	} {
		for _, stallDuration := range []time.Duration{2 * time.Second, 6900 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", stallDuration), func(t *testing.T) {
				suite.IsolatePools(t)
				synctest.Test(t, func(t *testing.T) {
					signer := &stallingSigner{logSigner: logSigner{messages: map[string][]byte{}}}
					handler := newPayoutHandler(signer, firstSecret)
					servePayouts(handler, formatPayout("stalled"), formatPayout("recent"), formatPayout("old"), formatPayout("late-report"))
					signer.resumeAt = time.Now().Add(stallDuration)
					if codes := servePayouts(handler, c.payouts...); codes != c.expectedCodes {
						t.Errorf("codes are %s, expected %s", codes, c.expectedCodes)
					}
				})
			})
		}
	}
}

func TestLookupInALongStallLeavesTimeForTheCheckedPayouts(t *testing.T) {
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		signer := &stallingSigner{logSigner: logSigner{messages: map[string][]byte{}}}
		handler := newPayoutHandler(signer, firstSecret)
		servePayouts(handler, formatPayout("stalled"), formatPayout("recent"))
		startedAt := time.Now()
		signer.resumeAt = startedAt.Add(time.Hour)
		codes := servePayouts(handler, formatReplacement("b", "stalled", "BANKDEFF"), formatReplacement("c", "recent", "BANKDEFF"))
		if duration := time.Since(startedAt); codes != "unavailable ok" || duration != 7*time.Second {
			t.Errorf("codes are %s after %s, expected unavailable ok after 7s", codes, duration)
		}
	})
}
