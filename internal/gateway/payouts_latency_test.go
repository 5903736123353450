package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/suite"
)

// slowRoundDuration is a single call's worst latency beside changing paused pairs, at a round trip of 80 ms.
const slowRoundDuration = 900 * time.Millisecond

type slowSigner struct {
	logSigner
	roundDuration time.Duration
}

func (s *slowSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	time.Sleep(s.roundDuration)
	return s.logSigner.SignBatch(ctx, requests)
}

// GetReceipt reads the log before the payouts that are sent at the same time reach it, and returns after their results.
func (s *slowSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	signed, err := s.logSigner.GetReceipt(ctx, requestID)
	if sleepErr := wait.SleepFor(ctx, s.roundDuration+time.Millisecond); sleepErr != nil {
		return nil, sleepErr
	}
	return signed, err
}

func TestMixedBatchKeepsPromisedLatency(t *testing.T) {
	const bank = "BANKDEFF"
	conflict, replacement := formatPayout("logged", "12.5", "99"), formatReplacement("b", "logged", bank)
	for name, c := range map[string]struct {
		payouts       []string
		expectedCodes string
	}{
		"conflict and replacement":      {[]string{formatPayout("a"), conflict, replacement}, "ok request_id_conflict ok"},
		"first payout is in the call":   {[]string{formatPayout("a"), formatReplacement("b", "a", bank), conflict}, "ok ok request_id_conflict"},
		"replacement conflicts":         {[]string{formatPayout("a"), formatReplacement("other", "a", bank)}, "ok request_id_conflict"},
		"replacements conflict":         {[]string{replacement, formatReplacement("b", "other", bank)}, "ok request_id_conflict"},
		"logged replacement is invalid": {[]string{formatReplacement("other", "logged", "OTHRDEFF")}, "request_id_conflict"},
		"invalid replacement":           {[]string{formatPayout("a"), formatReplacement("b", "a", "OTHRDEFF"), replacement}, "ok invalid_request ok"},
		"repeated replacement":          {[]string{replacement, replacement}, "ok ok"},
		"expired conflict":              {[]string{formatExpired("logged", bank), replacement}, "request_id_conflict ok"},
		"expired repetition":            {[]string{formatPayout("a"), formatExpired("a", bank)}, "ok request_id_conflict"},
	} {
		t.Run(name, func(t *testing.T) {
			suite.IsolatePools(t)
			synctest.Test(t, func(t *testing.T) {
				handler := newPayoutHandler(&slowSigner{logSigner{messages: map[string][]byte{}}, slowRoundDuration}, firstSecret)
				servePayouts(handler, formatPayout("logged"), formatPayout("other"))
				startedAt := time.Now()
				codes := servePayouts(handler, c.payouts...)
				if duration := time.Since(startedAt); codes != c.expectedCodes || duration >= 2*time.Second {
					t.Errorf("codes are %s after %s, expected %s within 2s", codes, duration, c.expectedCodes)
				}
			})
		})
	}
}

func TestReplacementInTwoSlowRoundsKeepsPromisedLatency(t *testing.T) {
	// This is the worst latency of a lookup beside the same faults, on busy cores.
	const roundDuration = 1100 * time.Millisecond
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		handler := newPayoutHandler(&slowSigner{logSigner{messages: map[string][]byte{}}, roundDuration}, firstSecret)
		servePayouts(handler, formatPayout("a"))
		startedAt := time.Now()
		if codes := servePayouts(handler, formatReplacement("b", "a", "BANKDEFF")); codes != codeOK {
			t.Fatalf("the code is %s, expected a receipt", codes)
		}
		suite.ExpectFailure(t, suite.KnownBug{Name: "two-slow-rounds-in-series"}, func() error {
			if duration := time.Since(startedAt); duration >= 2*time.Second {
				return fmt.Errorf("the replacement took %s, the promise is under 2 s", duration)
			}
			return nil
		})
	})
}

func TestReplacementIsCheckedAgainstAFirstPayoutThatIsLoggedDuringTheCall(t *testing.T) {
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		handler := newPayoutHandler(&slowSigner{logSigner{messages: map[string][]byte{}}, slowRoundDuration}, firstSecret)
		go servePayouts(handler, formatPayout("a", "BANKDEFF", "OTHRDEFF"))
		time.Sleep(slowRoundDuration / 2)
		codes := servePayouts(handler, formatPayout("a"), formatReplacement("b", "a", "BANKDEFF"), formatReplacement("c", "a", "OTHRDEFF"))
		if expected := "request_id_conflict invalid_request ok"; codes != expected {
			t.Errorf("codes are %s, expected %s", codes, expected)
		}
	})
}

// roundCountingSigner counts the calls of SignBatch.
type roundCountingSigner struct {
	dailyTotalSigner
	roundCount int
}

func (s *roundCountingSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	s.roundCount++
	return s.dailyTotalSigner.SignBatch(ctx, requests)
}

func TestApprovalsAddNoRoundToAMixedBatch(t *testing.T) {
	signer := &roundCountingSigner{dailyTotalSigner: dailyTotalSigner{logSigner{messages: map[string][]byte{}}}}
	handler := newPayoutHandler(signer, firstSecret)
	handler.callers.approvers, _ = startServices(t, 1, time.Hour, serviceApproves)
	handler.callers.approvers.sequenceWait = time.Hour
	handler.callers.setTokens(tokens.Set{httpauth.HashToken(testToken): {Name: tokens.DefaultName}})
	// Each amount is below ask_above, and exceeds the daily total.
	payouts := []string{formatPayout("a"), formatReplacement("b", "a", "BANKDEFF"), formatPayout("c"), formatPayout("d"), formatPayout("d"), formatPayout("d", "Jos", "Ren")}
	for i := range payouts {
		payouts[i] = strings.Replace(payouts[i], "12.5", "0.5", 1)
	}
	if codes, expected := servePayouts(handler, payouts...), "ok ok ok ok ok request_id_conflict"; codes != expected || signer.roundCount != 2 {
		t.Errorf("codes are %s after %d rounds, expected %s after 2", codes, signer.roundCount, expected)
	}
}
