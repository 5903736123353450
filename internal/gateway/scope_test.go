package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

var allRouteGroups = []string{"pay", "cancel", "receipts", "allowances", "keys"}

// installToken makes a token with the name shop the only one besides testToken, and returns its Authorization header.
func (s *testServer) installToken(scope config.ScopedToken) string {
	directory := s.t.TempDir()
	configuration := &config.Gateway{Token: testToken, ScopedTokensFile: filepath.Join(directory, "tokens.toml")}
	if scope.Name = "shop"; scope.ExpiresAt.IsZero() {
		scope.ExpiresAt = time.Now().Add(time.Hour)
	}
	assert.RequireNoError(s.t, tokens.CreateToken(configuration.ScopedTokensFile, filepath.Join(directory, "token"), scope))
	s.handler.callers.setTokens(assert.RequireValue(tokens.LoadSet(configuration)))
	return "Bearer " + assert.RequireValue(config.LoadToken(filepath.Join(directory, "token")))
}

func (s *testServer) requestEachRouteOutsideItsGroup() {
	for call, group := range map[string]string{
		"POST /v1/sign": "pay", "POST /v1/sign-batch": "pay", "POST /v1/payouts": "pay", "POST /v1/payouts/prepare": "pay",
		"POST /v1/cancel": "cancel", "GET /v1/receipts/a": "receipts", "GET /v1/allowances/key-0": "allowances", "POST /v1/keys": "keys",
		"POST /v1/lookups": "receipts",
	} {
		method, path, _ := strings.Cut(call, " ")
		others := slices.DeleteFunc(slices.Clone(allRouteGroups), func(other string) bool { return other == group })
		bearer := s.installToken(config.ScopedToken{Routes: others, Keys: []string{"*"}})
		s.sendRequest(method, path, bearer, strings.NewReader(validRequest)).requireProblem(s.t, 403, client.CodeForbidden, `token "shop" lacks the routes "`+group)
		bearer = s.installToken(config.ScopedToken{Routes: []string{group}, Keys: []string{"*"}})
		if response := s.sendRequest(method, path, bearer, strings.NewReader(validRequest)); response.status == 403 {
			s.t.Errorf("%s with the routes %s: %s", call, group, response.body)
		}
	}
}

// otherKeySigner has logged every ID that ends with taken under key-0, and fails the test for a request with that key.
type otherKeySigner struct {
	echoSigner
	t *testing.T
}

const hiddenMessage = "hidden"

func (s otherKeySigner) Sign(ctx context.Context, request client.Request) (*receipt.Receipt, error) {
	if request.KeyID == "key-0" || !strings.HasPrefix(request.RequestID, "shop/") {
		s.t.Errorf("request_id %q with key_id %q has reached the SDK", request.RequestID, request.KeyID)
	}
	if strings.HasSuffix(request.RequestID, "taken") {
		return nil, &client.Error{Code: client.CodeRequestIDConflict, Detail: "by key-0", LoggedKeyID: "key-0", LoggedMessage: []byte(hiddenMessage)}
	}
	return s.echoSigner.Sign(ctx, request)
}

func (s otherKeySigner) SignBatch(ctx context.Context, requests []client.Request) (results []client.Result, err error) {
	for _, request := range requests {
		signed, err := s.Sign(ctx, request)
		results = append(results, client.Result{Receipt: signed, Err: client.AsError(err)})
	}
	return results, nil
}

func (s otherKeySigner) CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error) {
	signed, err := s.Sign(ctx, request)
	return client.CancelResult{Receipt: signed}, err
}

func (s otherKeySigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	if strings.HasSuffix(requestID, "taken") {
		return s.echoSigner.Sign(ctx, client.Request{RequestID: requestID, KeyID: "key-0", Message: []byte(hiddenMessage)})
	}
	return s.Sign(ctx, client.Request{RequestID: requestID, KeyID: "shop-1", Message: []byte("pay")})
}

func formatRequest(requestID, keyID string, message []byte) string {
	return string(assert.RequireValue(json.Marshal(client.Request{RequestID: requestID, KeyID: keyID, Message: message})))
}

// listCodes returns the error code or ok of a call, or of each of its results.
func (r testResponse) listCodes() string {
	var body struct {
		Code    string
		Results []struct{ Error struct{ Code string } }
	}
	_ = json.Unmarshal(r.body, &body)
	codes := []string{body.Code}
	for i, result := range body.Results {
		codes = append(codes[:i], result.Error.Code)
	}
	for i := range codes {
		if codes[i] == "" {
			codes[i] = codeOK
		}
	}
	return strings.Join(codes, " ")
}

func TestScopeHoldsOnEveryRoute(t *testing.T) {
	s := startServer(t, otherKeySigner{t: t})
	s.setSecrets(firstSecret)
	bearer := s.installToken(config.ScopedToken{Routes: allRouteGroups, Keys: []string{"shop-*", "key-{1..9}"}, RequestIDPrefix: "shop/"})
	pay := []byte("pay")
	replacement := receipt.Payout{RequestID: "shop/2", KeyID: "key-1", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}, Beneficiary: "B", Replaces: "other/1"}
	requests := []string{
		formatRequest("shop/1", "key-0", pay), formatRequest("shop/1", "shop-1", pay), formatRequest("other/1", "key-1", pay),
		formatRequest("shop/taken", "key-1", pay), formatRequest("shop/2", "key-1", assert.RequireValue(replacement.BuildMessage())),
	}
	const requestCodes = "forbidden ok forbidden request_id_conflict forbidden"
	payouts := wrapPayouts(formatPayout("shop/1"), formatPayout("shop/1", "key-0", "key-9"), formatPayout("other/1", "key-0", "key-9"),
		formatPayout("shop/2", `"key-0"`, `"key-9", "replaces": "other/1"`), formatPayout("shop/3", `"key-0"`, `"key-9", "replaces": "shop/taken"`),
		formatPayout("shop/4", `"key-0"`, `"key-0", "pay_by": "2001-01-01"`))
	type call struct{ path, body, expectedCodes string }
	calls := []call{
		{"/v1/sign-batch", wrapBatch(requests...), requestCodes},
		{"/v1/sign-batch", wrapBatch(requests[0]), "forbidden"},
		{"/v1/payouts", payouts, "forbidden ok forbidden forbidden ok forbidden"},
		{"/v1/payouts/prepare", payouts, "forbidden ok forbidden forbidden ok forbidden"},
		{"/v1/keys", `{"key_ids":["merchant-1","shop-1",7]}`, "forbidden ok invalid_request"},
		{"/v1/lookups", `{"request_ids":["shop/1","shop/taken","other/1"]}`, "ok forbidden forbidden"},
		{"/v1/receipts/shop%2F1", "", "ok"},
		{"/v1/receipts/shop%2Ftaken", "", "forbidden"},
		{"/v1/receipts/other%2F1", "", "forbidden"},
		{"/v1/allowances/key-9", "", "ok"},
		{"/v1/allowances/key-10", "", "forbidden"},
		{"/v1/policy", "", "ok"},
	}
	for i, code := range strings.Fields(requestCodes) {
		calls = append(calls, call{"/v1/sign", requests[i], code}, call{"/v1/cancel", requests[i], code})
	}
	for _, call := range calls {
		response := s.sendRequest(findRoute(call.path).method, call.path, bearer, strings.NewReader(call.body))
		if codes := response.listCodes(); codes != call.expectedCodes {
			t.Errorf("%s %s: codes are %s, expected %s: %s", call.path, call.body, codes, call.expectedCodes, response.body)
		}
		for _, secret := range []string{"aGlkZGVu", "by key-0", "logged_key_id", `"replaced"`} {
			if bytes.Contains(response.body, []byte(secret)) {
				t.Errorf("%s %s reveals %s: %s", call.path, call.body, secret, response.body)
			}
		}
	}
}

// loggedSigner has logged every ID under key-0, with hiddenMessage.
type loggedSigner struct{ echoSigner }

func (s loggedSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	return s.Sign(ctx, client.Request{RequestID: requestID, KeyID: "key-0", Message: []byte(hiddenMessage)})
}

func (s loggedSigner) CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error) {
	if len(request.Message) > 0 && string(request.Message) != hiddenMessage {
		return client.CancelResult{}, &client.Error{Code: client.CodeRequestIDConflict, LoggedKeyID: "key-0", LoggedMessage: []byte(hiddenMessage)}
	}
	signed, err := s.GetReceipt(ctx, request.RequestID)
	return client.CancelResult{Receipt: signed}, err
}

func TestOnlyTheRoutesReceiptsRevealAMessage(t *testing.T) {
	s := startServer(t, loggedSigner{})
	s.setSecrets(firstSecret)
	for _, c := range []struct{ path, body, expectedCode string }{
		{"/v1/cancel", `{"request_id":"a","key_id":"key-0"}`, "forbidden"},
		{"/v1/cancel", formatRequest("a", "key-0", []byte("other")), "request_id_conflict"},
		{"/v1/payouts", wrapPayouts(formatPayout("b", `"key-0"`, `"key-0", "replaces": "a"`)), "forbidden"},
	} {
		for _, routes := range [][]string{{"pay", "cancel"}, allRouteGroups} {
			bearer, mayRead := s.installToken(config.ScopedToken{Routes: routes, Keys: []string{"key-0"}}), slices.Contains(routes, "receipts")
			response := s.sendRequest(http.MethodPost, c.path, bearer, strings.NewReader(c.body))
			if code := response.listCodes(); !mayRead && code != c.expectedCode || mayRead && code == "forbidden" ||
				bytes.Contains(response.body, []byte("aGlkZGVu")) != mayRead {
				t.Errorf("%s %s with the routes %s: %s", c.path, c.body, routes, response.body)
			}
		}
	}
	bearer := s.installToken(config.ScopedToken{Routes: []string{"cancel"}, Keys: []string{"key-0"}})
	if response := s.sendRequest(http.MethodPost, "/v1/cancel", bearer, strings.NewReader(formatRequest("a", "key-0", []byte(hiddenMessage)))); response.status != http.StatusOK {
		t.Errorf("a cancellation with the logged message got %s, expected its receipt", response.body)
	}
}

func TestMetricsAndLogNameTheToken(t *testing.T) {
	var log bytes.Buffer
	s := startServer(t, echoSigner{})
	registry := prometheus.NewRegistry()
	s.handler.callers = newCallerTable(echoSigner{}, registry)
	s.handler.callers.logger = slog.New(slog.NewTextHandler(&log, nil))
	bearer := s.installToken(config.ScopedToken{Routes: []string{"receipts"}, Keys: []string{"key-0"}})
	s.sendRequest(http.MethodGet, "/v1/receipts/a", bearer, nil)
	s.sendRequest(http.MethodPost, "/v1/cancel", bearer, strings.NewReader(validRequest))
	s.Close()
	metrics := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, series := range []string{
		`calls_total{code="ok",route="get_receipt",token="shop"} 1`, `calls_total{code="forbidden",route="cancel",token="shop"} 1`,
		`refusals_total{token="shop"} 1`, `expiry_timestamp_seconds{token="shop"}`,
	} {
		if !strings.Contains(metrics.Body.String(), "custody_gateway_token_"+series) {
			t.Errorf("the metrics lack %s", series)
		}
	}
	if !strings.Contains(log.String(), "token=shop") || strings.Contains(log.String(), bearer[len("Bearer "):]) {
		t.Errorf("the log is %q, expected the token's name and not the token", log.String())
	}
}

func TestExpiredTokenIsAnonymous(t *testing.T) {
	s := startServer(t, echoSigner{onCall: func() { t.Error("a call with an expired token was served") }})
	bearer := s.installToken(config.ScopedToken{Routes: allRouteGroups, Keys: []string{"*"}, ExpiresAt: time.Now()})
	s.sendRequest(http.MethodPost, "/v1/sign", bearer, strings.NewReader(validRequest)).requireProblem(t, 401, client.CodeUnauthenticated, `token "shop" expired at`)
}

func TestReloadRevokesAScopedToken(t *testing.T) {
	directory := t.TempDir()
	configuration := &config.Gateway{ScopedTokensFile: filepath.Join(directory, "tokens.toml"), NeedsScopedTokens: true}
	s, tokenPath := startServer(t, echoSigner{}), filepath.Join(directory, "token")
	scope := config.ScopedToken{Name: "shop", Routes: allRouteGroups, Keys: []string{"*"}, ExpiresAt: time.Now().Add(time.Hour)}
	assert.RequireNoError(t, tokens.CreateToken(configuration.ScopedTokensFile, tokenPath, scope))
	bearer := "Bearer " + assert.RequireValue(config.LoadToken(tokenPath))
	valid := string(assert.RequireValue(os.ReadFile(configuration.ScopedTokensFile)))
	for _, step := range []struct {
		content        string
		isValid        bool
		expectedStatus int
	}{{valid, true, 200}, {valid + "unknown = 1\n", false, 200}, {"version = 1\n", true, 401}} {
		assert.RequireNoError(t, os.WriteFile(configuration.ScopedTokensFile, []byte(step.content), 0o600))
		err := reloadCredentials(configuration, newCertificateStore(configuration), s.handler)
		if status := s.sendRequest(http.MethodGet, "/v1/policy", bearer, nil).status; (err == nil) != step.isValid || status != step.expectedStatus {
			t.Errorf("%q: error is %v and status %d, expected %d", step.content, err, status, step.expectedStatus)
		}
		for _, other := range []string{"Bearer " + testToken, "Bearer ", ""} {
			s.sendRequest(http.MethodGet, "/v1/policy", other, nil).requireProblem(t, 401, client.CodeUnauthenticated, "Bearer")
		}
	}
}
