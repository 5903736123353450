package service

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	testToken = "token-of-the-service-tests"
	// longTimeout is never reached in a test that passes.
	longTimeout = time.Minute
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	testClusterID = protocol.Digest{7}
)

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	assert.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func startServer(t testing.TB, handler http.Handler) config.RemoteServer {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return config.RemoteServer{URL: server.URL, TokenFile: writeFile(t, testToken)}
}

// newTestHandler has sampleAllowlist, and no endpoint if that is nil.
func newTestHandler(t testing.TB, endpoint http.HandlerFunc, endpointTimeout time.Duration) *handler {
	configuration := &config.Approver{
		ClusterID: testClusterID, Key: ed25519.NewKeyFromSeed(make([]byte, 32)), TokenFile: writeFile(t, testToken), AllowlistFile: writeFile(t, sampleAllowlist), EndpointTimeout: endpointTimeout,
	}
	if endpoint != nil {
		configuration.Endpoint = new(startServer(t, endpoint))
	}
	h := assert.RequireValue(newHandler(configuration, nil, discardLogger))
	assert.RequireNoError(t, newReloader(h, nil).loadFiles())
	return h
}

func connectTo(t *testing.T, service http.Handler) *Caller {
	return assert.RequireValue(NewServiceCaller(startServer(t, service), longTimeout, discardLogger))
}

func buildPayout(requestID, account string) *approver.Payout {
	payout := receipt.Payout{RequestID: requestID, KeyID: "key-0", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}, Beneficiary: "Ada", Account: account}
	return &approver.Payout{Message: assert.RequireValue(payout.BuildMessage())}
}

func askAbout(caller *Caller, payouts ...*approver.Payout) (answers []chan Answer) {
	var questions []Question
	for _, payout := range payouts {
		answers = append(answers, make(chan Answer, 1))
		questions = append(questions, Question{Payout: payout, Answers: answers[len(answers)-1]})
	}
	caller.AskQuestions(questions)
	return answers
}

func checkRefusal(t *testing.T, answer Answer, isTemporary bool, reason string) {
	t.Helper()
	if answer.Approval != nil || answer.Refusal == nil || answer.Refusal.IsTemporary != isTemporary || !strings.Contains(answer.Refusal.Reason, reason) {
		t.Errorf("refusal is %+v, expected %q and IsTemporary %t", answer.Refusal, reason, isTemporary)
	}
}

func TestApprovalCoversOnlyTheListedPayouts(t *testing.T) {
	private := receipt.Payout{RequestID: "p", KeyID: "key-0", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}, ExecutingBank: "BANKDEFF", BlindingID: "00000001",
		Beneficiary: "Ada", Account: listedIBAN, Details: receipt.Details{Scheme: "sepa", DebtorName: "Purlane", DebtorAccount: bankIBAN}}
	salt, listedInstruction := make([]byte, receipt.SaltSize), assert.RequireValue(private.BuildInstruction())
	private.InstructionHash = receipt.HashInstruction(salt, []byte("the instruction of another payee"))
	privateMessage := assert.RequireValue(private.BuildMessage())
	payouts := []*approver.Payout{
		buildPayout("a", listedIBAN), buildPayout("b", bankIBAN), {Message: []byte("pay")}, {Message: privateMessage},
		{Message: privateMessage, Instruction: listedInstruction, InstructionSalt: salt},
	}
	answers := askAbout(connectTo(t, newTestHandler(t, nil, 0)), payouts...)
	signed := (<-answers[0]).Approval
	assert.RequireNoError(t, signed.Verify(testClusterID, time.Now()))
	if signed.GetTree().GetSize() != 1 || !signed.CoversMessage(payouts[0].Message) || time.Until(signed.GetExpiry()) > approvalLifetime {
		t.Errorf("the approval has %d payouts until %s", signed.GetTree().GetSize(), signed.GetExpiry())
	}
	for i, reason := range []string{"allowlist of key key-0 lacks", "not a payout", "without its instruction", "do not match"} {
		checkRefusal(t, <-answers[1+i], false, reason)
	}
}

func TestAllowlistApprovesNoReplacement(t *testing.T) {
	fields := assert.RequireValue(buildPayout("a", listedIBAN).ParseFields())
	fields.Replaces = "large"
	replacement := &approver.Payout{Message: assert.RequireValue(fields.BuildMessage())}
	checkRefusal(t, <-askAbout(connectTo(t, newTestHandler(t, nil, 0)), replacement)[0], false, "a payout with replaces")

	var callCount atomic.Int64
	caller := connectTo(t, newTestHandler(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		callCount.Add(1)
		_, _ = fmt.Fprintf(w, `{"results":[{"request_id":"a","approved":%t}]}`, strings.Contains(string(body), `"replaces":"large"`))
	}, longTimeout))
	if answer := <-askAbout(caller, replacement)[0]; answer.Approval == nil || callCount.Load() != 1 {
		t.Errorf("the refusal is %+v after %d calls of the endpoint, expected an approval after 1", answer.Refusal, callCount.Load())
	}
}

func TestOnlyAnExactConfirmationApproves(t *testing.T) {
	const confirmed = `{"request_id":"a","approved":true}`
	var response atomic.Pointer[string]
	caller := connectTo(t, newTestHandler(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Header.Get("Authorization") != "Bearer "+testToken || !strings.Contains(string(body), `{"payouts":[{"account":"`+bankIBAN) {
			t.Errorf("the endpoint got %s with %q", body, r.Header.Get("Authorization"))
		}
		if *response.Load() == "redirect" {
			http.Redirect(w, r, "/other", http.StatusTemporaryRedirect)
		}
		_, _ = io.WriteString(w, *response.Load())
	}, longTimeout))
	askWith := func(text string) []chan Answer {
		response.Store(&text)
		return askAbout(caller, buildPayout("a", bankIBAN), buildPayout("b", bankIBAN))
	}
	answers := askWith(`{"results":[` + confirmed + `,{"request_id":"b","approved":false,"reason":"sanctioned\u001b"}]}`)
	if signed := (<-answers[0]).Approval; signed == nil || signed.GetTree().GetSize() != 1 {
		t.Errorf("approval is %v, expected one of one payout", signed)
	}
	checkRefusal(t, <-answers[1], false, `sanctioned\x1b`)
	for text, reason := range map[string]string{
		"redirect":                        "status is 307",
		"OK":                              "failed",
		`{"results":[` + confirmed + `]}`: "1 results, expected 2",
		`{"results":[` + confirmed + `,` + confirmed + `]}`:                                   "result 1 lacks",
		`{"results":[` + confirmed + `,{"request_id":"b"}]}`:                                  "result 1 lacks",
		`{"results":[` + confirmed + `,{"request_id":"b","approved":"true"}]}`:                "failed",
		`{"results":[` + confirmed + `,{"request_id":"b","approved":false,"approved":true}]}`: "duplicate",
	} {
		for _, answer := range askWith(text) {
			checkRefusal(t, <-answer, true, reason)
		}
	}
}

func TestListedPayoutDoesNotWaitForTheEndpoint(t *testing.T) {
	release := make(chan struct{})
	caller := connectTo(t, newTestHandler(t, func(http.ResponseWriter, *http.Request) { <-release }, longTimeout))
	answers := askAbout(caller, buildPayout("a", bankIBAN), buildPayout("b", listedIBAN))
	if answer := <-answers[1]; answer.Approval == nil || len(answers[0]) > 0 {
		t.Errorf("the listed payout has the refusal %v, or has waited for the other", answer.Refusal)
	}
	close(release)
	checkRefusal(t, <-answers[0], true, "failed")
}

func TestEndpointHasATimeout(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	caller := connectTo(t, newTestHandler(t, func(http.ResponseWriter, *http.Request) { <-release }, 20*time.Millisecond))
	checkRefusal(t, <-askAbout(caller, buildPayout("a", bankIBAN))[0], true, "has not answered within 20ms")
}

func TestCallerMergesTheQuestionsThatWait(t *testing.T) {
	var callCount atomic.Int64
	h, release := newTestHandler(t, nil, 0), make(chan struct{})
	caller := connectTo(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		callCount.Add(1)
		<-release
		h.ServeHTTP(w, r)
	}))
	caller.maxInFlight = 1
	var answers []chan Answer
	for number := range 2 + maxBatchSize {
		answers = append(answers, askAbout(caller, buildPayout(fmt.Sprint(number), listedIBAN))...)
	}
	close(release)
	for number, answer := range answers {
		if signed := (<-answer).Approval; signed == nil || !signed.CoversMessage(buildPayout(fmt.Sprint(number), listedIBAN).Message) {
			t.Fatalf("payout %d has no approval", number)
		}
	}
	if callCount.Load() != 3 {
		t.Errorf("got %d calls, expected one at once, a full one and the rest", callCount.Load())
	}
}

func TestCallerTakesADefectiveServiceForUndecided(t *testing.T) {
	for text, reason := range map[string]string{"": "omits a payout", `{"approved":[0]}`: "without an approval", `{"refusals":[{"position":1}]}`: "position 1 of 1", "<html>": "failed"} {
		caller := connectTo(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }))
		checkRefusal(t, <-askAbout(caller, buildPayout("a", listedIBAN))[0], true, reason)
	}
}

func postBody(h *handler, token, body string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodPost, approvePath, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	h.ServeHTTP(response, request)
	return response
}

func TestServiceRefusesBadCalls(t *testing.T) {
	h, valid := newTestHandler(t, nil, 0), string(assert.RequireValue(json.Marshal(approveRequest{[]*approver.Payout{buildPayout("a", listedIBAN)}})))
	for _, c := range []struct {
		token, body    string
		expectedStatus int
	}{
		{testToken, valid, 200}, {"", valid, 401}, {testToken + "x", valid, 401}, {testToken, `{}`, 400}, {testToken, `{"payouts":[null]}`, 400},
		{testToken, `{"payouts":[` + strings.Repeat("{},", maxBatchSize-1) + `{}]}`, 200}, {testToken, `{"payouts":[` + strings.Repeat("{},", maxBatchSize) + `{}]}`, 400},
		{testToken, strings.Repeat(" ", maxBodySize+1), 413},
	} {
		if response := postBody(h, c.token, c.body); response.Code != c.expectedStatus {
			t.Errorf("%.60q with token %q: status is %d, expected %d", c.body, c.token, response.Code, c.expectedStatus)
		}
	}
	if _, err := NewServiceCaller(config.RemoteServer{URL: "http://approver.example"}, longTimeout, discardLogger); err == nil || !strings.Contains(err.Error(), "unencrypted") {
		t.Errorf("error is %v, expected the refusal of http beyond loopback", err)
	}
}

// FuzzDecisions checks that a gateway reads one answer for each payout of any call that the service accepts.
func FuzzDecisions(f *testing.F) {
	h := newTestHandler(f, nil, 0)
	f.Add(string(assert.RequireValue(json.Marshal(approveRequest{[]*approver.Payout{buildPayout("a", listedIBAN), buildPayout("b", ""), {}}}))))
	f.Fuzz(func(t *testing.T, body string) {
		payouts, err := decodePayouts(strings.NewReader(body))
		batch, answers := make([]Question, len(payouts)), make(chan Answer, len(payouts))
		for i := range batch {
			batch[i].Answers = answers
		}
		if err == nil {
			assert.RequireNoError(t, readDecisions(postBody(h, testToken, body).Body, "service", batch))
		}
		_ = readDecisions(strings.NewReader(body), "service", batch)
	})
}
