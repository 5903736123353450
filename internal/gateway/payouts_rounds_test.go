package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/sdk"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/suite"
)

func formatReplacement(requestID, firstID, bank string) string {
	return formatPayout(requestID, `"reference": ""`, `"replaces": "`+firstID+`"`, "BANKDEFF", bank)
}

func formatExpired(requestID, bank string) string {
	return formatPayout(requestID, `"reference": ""`, `"pay_by": "2020-01-01"`, "BANKDEFF", bank)
}

// formatOldPayouts returns payouts with the IDs old0, old1 and so on. A call looks each ID up only once.
func formatOldPayouts(payoutCount int) (payouts []string) {
	for i := range payoutCount {
		payouts = append(payouts, formatPayout(fmt.Sprint("old", i)))
	}
	return payouts
}

// serveBody uses no socket, so it works in virtual time.
func serveBody(handler *Handler, path, body string) testResponse {
	request, recorder := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	handler.ServeHTTP(recorder, request)
	return testResponse{body: recorder.Body.Bytes()}
}

func servePayouts(handler *Handler, payouts ...string) (codes string) {
	return serveBody(handler, "/v1/payouts", wrapPayouts(payouts...)).listCodes()
}

func newPayoutHandler(signer Signer, secrets ...config.BlindingSecret) *Handler {
	handler := NewHandler(signer, testToken, nil)
	handler.blindingSecrets.Store(&secrets)
	return handler
}

func TestReplacementIsCheckedOnlyAgainstALoggedPayout(t *testing.T) {
	for name, c := range map[string]struct {
		payouts       []string
		expectedCodes string
	}{
		"refused payout with the same ID": {
			[]string{formatExpired("a", "OTHRDEFF"), formatPayout("a"), formatReplacement("b", "a", "BANKDEFF"), formatReplacement("c", "a", "OTHRDEFF")},
			"invalid_request ok ok invalid_request",
		},
		"first payout comes later": {[]string{formatReplacement("b", "a", "BANKDEFF"), formatReplacement("c", "a", "OTHRDEFF"), formatPayout("a")}, "ok invalid_request ok"},
		// The parties would accept it if another call logged the first payout after the lookup.
		"first payout is not logged": {[]string{formatReplacement("b", "a", "OTHRDEFF"), formatPayout("b")}, "invalid_request ok"},
		"cycle":                      {[]string{formatReplacement("a", "b", "BANKDEFF"), formatReplacement("b", "a", "BANKDEFF")}, "invalid_request invalid_request"},
		"first payout follows a cycle": {
			[]string{formatReplacement("a", "b", "BANKDEFF"), formatReplacement("b", "a", "BANKDEFF"), formatPayout("a"), formatReplacement("c", "a", "BANKDEFF")},
			"invalid_request ok ok ok",
		},
		"replacement keeps its ID": {[]string{formatPayout("a"), formatReplacement("b", "a", "BANKDEFF"), formatPayout("b")}, "ok ok request_id_conflict"},
	} {
		if codes := servePayouts(newPayoutHandler(&logSigner{messages: map[string][]byte{}}, firstSecret), c.payouts...); codes != c.expectedCodes {
			t.Errorf("%s: codes are %s, expected %s", name, codes, c.expectedCodes)
		}
	}
}

func TestBatchGivesTheResultsOfSingleCalls(t *testing.T) {
	const batchCount, maxBatchSize = 2000, 6
	random, requestIDs := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c", "logged"}
	for range batchCount {
		var payouts []string
		isReplaced := map[string]bool{}
		for range 1 + random.IntN(maxBatchSize) {
			requestID, firstID := requestIDs[random.IntN(len(requestIDs))], requestIDs[random.IntN(len(requestIDs))]
			members := []string{`"reference": ""`, `"pay_by": "2020-01-01"`, `"replaces": "` + firstID + `"`}[random.IntN(3)]
			if isReplaced[requestID] && !strings.Contains(members, "pay_by") {
				continue // Only a batch lets a replacement precede its first payout.
			}
			isReplaced[firstID] = isReplaced[firstID] || strings.Contains(members, "replaces")
			payee := []string{`"A"`, `"Null"`, `"Null", "accept_values": ["Null"]`}[random.IntN(3)]
			payouts = append(payouts, formatPayout(requestID, `"reference": ""`, members, `"Jos\u00e9"`, payee))
		}
		batched, single := newPayoutHandler(&logSigner{messages: map[string][]byte{}}, firstSecret), newPayoutHandler(&logSigner{messages: map[string][]byte{}}, firstSecret)
		servePayouts(batched, formatPayout("logged"))
		servePayouts(single, formatPayout("logged"))
		var expected []string
		for _, payout := range payouts {
			expected = append(expected, servePayouts(single, payout))
		}
		if codes := servePayouts(batched, payouts...); codes != strings.Join(expected, " ") {
			t.Fatalf("the codes are %s, expected %s for\n%s", codes, expected, strings.Join(payouts, "\n"))
		}
	}
}

// archiveSigner takes archiveDelay for the lookup of an ID that starts with old.
type archiveSigner struct {
	logSigner
	archiveDelay time.Duration
}

func (s *archiveSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	if strings.HasPrefix(requestID, "old") {
		sdk.GetArchiveWaitCallback(ctx)()
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(s.archiveDelay):
		}
	}
	return s.logSigner.GetReceipt(ctx, requestID)
}

func (s *archiveSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return s.logSigner.SignBatch(ctx, requests)
}

func TestLookupThatWaitsFailsOnlyItsPayout(t *testing.T) {
	const promisedLatency = 2 * time.Second
	waiting := formatReplacement("b", "old", "BANKDEFF")
	manyReplacements := make([]string, 3*maxConcurrentLookups)
	for i := range manyReplacements {
		manyReplacements[i] = formatReplacement(fmt.Sprint(i), fmt.Sprint("old", i), "BANKDEFF")
	}
	for name, c := range map[string]struct {
		archiveDelay, maxDuration time.Duration
		payouts                   []string
		expectedCodes             string
	}{
		"new payout":          {time.Hour, promisedLatency, []string{waiting, formatPayout("c")}, "unavailable ok"},
		"another replacement": {time.Hour, promisedLatency, []string{waiting, formatReplacement("c", "recent", "BANKDEFF")}, "unavailable ok"},
		"expired retry":       {time.Hour, promisedLatency, []string{formatExpired("old", "BANKDEFF"), formatPayout("c")}, "unavailable ok"},
		"conflict":            {time.Hour, promisedLatency, []string{formatPayout("old", "12.5", "1"), formatPayout("c")}, "unavailable ok"},
		"same ID":             {time.Hour, promisedLatency, []string{waiting, formatPayout("b"), formatPayout("c")}, "unavailable unavailable ok"},
		"archived retry":      {time.Hour, time.Millisecond, []string{formatReplacement("old-retry", "recent", "BANKDEFF")}, "ok"},
		"alone":               {5 * time.Second, client.CallTimeout, []string{waiting}, "ok"},
		"steady progress":     {time.Second, client.CallTimeout, append(manyReplacements, formatPayout("c")), strings.Repeat("ok ", len(manyReplacements)) + "ok"},
	} {
		t.Run(name, func(t *testing.T) {
			suite.IsolatePools(t)
			synctest.Test(t, func(t *testing.T) {
				handler := newPayoutHandler(&archiveSigner{logSigner{messages: map[string][]byte{}}, c.archiveDelay}, firstSecret)
				servePayouts(handler, append(formatOldPayouts(len(manyReplacements)), formatPayout("old"), formatPayout("recent"))...)
				startedAt := time.Now()
				if codes := servePayouts(handler, c.payouts...); codes != c.expectedCodes || time.Since(startedAt) >= c.maxDuration {
					t.Errorf("codes are %.100s after %s, expected %.100s within %s", codes, time.Since(startedAt), c.expectedCodes, c.maxDuration)
				}
			})
		})
	}
}

func TestEachRetryOfSlowLookupsMakesProgress(t *testing.T) {
	// The lookups of all payouts take 11.2 s, and never stall.
	const payoutCount, archiveDelay, maxAttemptCount = 15_000, 1400 * time.Millisecond, 3
	suite.IsolatePools(t)
	synctest.Test(t, func(t *testing.T) {
		handler := newPayoutHandler(&archiveSigner{logSigner{messages: map[string][]byte{}}, archiveDelay}, firstSecret)
		servePayouts(handler, formatOldPayouts(payoutCount)...)
		payouts := make([]string, payoutCount)
		for i := range payouts {
			payouts[i] = formatReplacement(fmt.Sprint(i), fmt.Sprint("old", i), "BANKDEFF")
		}
		for range maxAttemptCount {
			codes := strings.Fields(servePayouts(handler, payouts...))
			if len(codes) != len(payouts) {
				t.Fatalf("the call has %d results, expected %d", len(codes), len(payouts))
			}
			var unsigned []string
			for i, code := range codes {
				if code == string(client.CodeUnavailable) {
					unsigned = append(unsigned, payouts[i])
				} else if code != codeOK {
					t.Fatalf("payout %d has the code %s, expected a receipt or unavailable", i, code)
				}
			}
			if payouts = unsigned; len(payouts) == 0 {
				return
			}
		}
		t.Errorf("%d payouts have no receipt after %d attempts, expected 0", len(payouts), maxAttemptCount)
	})
}

// countingSigner counts the requests of its batches.
type countingSigner struct {
	logSigner
	requestCount int
}

func (s *countingSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	s.requestCount += len(requests)
	return s.logSigner.SignBatch(ctx, requests)
}

func TestRetryIsNotSentUnderEachEarlierSecret(t *testing.T) {
	const payoutCount, secretCount = 600, 32
	secrets, payouts := make([]config.BlindingSecret, secretCount), make([]string, payoutCount)
	for i := range secrets {
		secrets[i] = config.BlindingSecret{ID: fmt.Sprintf("%08x", i), Key: fmt.Appendf(nil, "%32d", i)}
	}
	for i := range payouts {
		payouts[i] = formatPayout(fmt.Sprint(i))
	}
	for _, lookupCode := range []client.Code{"", client.CodeArchived} {
		signer := &countingSigner{logSigner: logSigner{messages: map[string][]byte{}, lookupCode: lookupCode}}
		servePayouts(newPayoutHandler(signer, secrets[secretCount-1]), payouts...)
		signer.requestCount = 0
		codes := servePayouts(newPayoutHandler(signer, secrets...), payouts...)
		if strings.Count(codes, codeOK) != payoutCount || signer.requestCount > 3*payoutCount {
			t.Errorf("lookups with the error %q: codes are %.100s after %d requests, expected receipts after at most %d", lookupCode, codes, signer.requestCount, 3*payoutCount)
		}
	}
}

func TestGatewayWithoutTheLoggedSecretGivesNoFalseConflict(t *testing.T) {
	s, _ := startLogServer(t)
	s.setSecrets(secondSecret, firstSecret)
	s.requireReceipt(formatPayout("a"))
	s.setSecrets(firstSecret)
	s.checkRefusal(formatPayout("a"), client.CodeUnavailable, secondSecret.ID)
	s.checkRefusal(formatPayout("a", "12.5", "12.6"), client.CodeRequestIDConflict, "permits no new request_id")
}

func TestMessagesThatLookupsReturnAreCharged(t *testing.T) {
	const payoutCount = 200
	signer, payouts := &logSigner{messages: map[string][]byte{}}, make([]string, payoutCount)
	for i := range payouts {
		signer.messages[fmt.Sprint(i)], payouts[i] = make([]byte, client.MaxMessageSize), formatPayout(fmt.Sprint(i))
	}
	handler := newPayoutHandler(signer, firstSecret)
	// The limit has room for the call and its lookups, and for fewer than half of the messages.
	handler.memory.limit = payoutCount*(resultSize+client.MaxMessageSize/2) + estimateLookupSize(payoutCount)
	codes := servePayouts(handler, payouts...)
	conflictCount, retryCount := strings.Count(codes, string(client.CodeRequestIDConflict)), strings.Count(codes, string(client.CodeUnavailable))
	if conflictCount == 0 || conflictCount > payoutCount/2 || conflictCount+retryCount != payoutCount {
		t.Errorf("got %d conflicts and %d retryable errors, expected 1 to %d conflicts and no other result", conflictCount, retryCount, payoutCount/2)
	}
}

func TestReplacementIsCheckedAgainstAnArchivedPayoutOfAnEarlierSecret(t *testing.T) {
	s, signer := startLogServer(t)
	first := s.requireReceipt(formatPayout("a"))
	s.setSecrets(secondSecret, firstSecret)
	signer.archivedID = "a"
	payouts := []string{formatReplacement("b", "a", "BANKDEFF"), formatPayout("a"), formatReplacement("c", "a", "OTHRDEFF"), formatPayout("b"), formatPayout("d")}
	results := s.signPayouts(payouts...)
	if signed := results[0].Receipt; signed == nil || signed.Replaced == nil || !bytes.Equal(signed.Replaced.Message, first.Message) {
		t.Errorf("the replacement's result is %+v, expected a receipt with that of its first payout", results[0])
	}
	const expectedCodes = "ok ok invalid_request request_id_conflict ok"
	if codes := servePayouts(s.handler, payouts...); codes != expectedCodes || signer.messages["c"] != nil {
		t.Errorf("the codes are %s and the replacement for another bank is logged as %q, expected %s and no message", codes, signer.messages["c"], expectedCodes)
	}

	// Another payout with that ID supplies nothing, so the replacement is left to the parties and the bank.
	if codes := servePayouts(s.handler, formatPayout("a", "12.5", "1"), formatReplacement("e", "a", "BANKDEFF")); codes != "request_id_conflict ok" {
		t.Errorf("the codes beside a true conflict are %s, expected request_id_conflict ok", codes)
	}
}
