package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/gateway/statuscodes"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

const (
	testToken    = "test-token"
	validRequest = `{"request_id":"a","key_id":"key-0","message":"cGF5"}`
)

// echoSigner returns an unsigned receipt of each request. A request ID that is
// an error code gives that error.
type echoSigner struct {
	// onCall is optional.
	onCall func()
}

func (s echoSigner) Sign(_ context.Context, request client.Request) (*receipt.Receipt, error) {
	if s.onCall != nil {
		s.onCall()
	}
	if code := client.Code(request.RequestID); statuscodes.GetStatus(code) != 0 {
		return nil, client.Errorf(code, "detail with \"quotes\" and\na newline")
	}
	return &receipt.Receipt{
		RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message,
		Salt: make([]byte, 16), Signature: make([]byte, 64), Entry: []byte{1},
		Proof: receipt.Proof{Index: 7, Hashes: [][32]byte{{1}}, Checkpoint: []byte("origin\n8\nroot\n\n— signature\n")},
	}, nil
}

func (s echoSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	results := make([]client.Result, len(requests))
	for position, request := range requests {
		signed, err := s.Sign(ctx, request)
		results[position] = client.Result{Receipt: signed, Err: client.AsError(err)}
	}
	if first := results[0].Err; first != nil && first.IsRetryable() {
		return nil, first
	}
	return results, nil
}

func (s echoSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	return s.Sign(ctx, client.Request{RequestID: requestID, KeyID: "key-0", Message: []byte("pay")})
}

func (echoSigner) GetPolicy() *receipt.Policy {
	return &receipt.Policy{Text: []byte("quorum custody\n")}
}

func (s echoSigner) GetAllowances(ctx context.Context, keyID string) (client.Allowances, error) {
	_, err := s.GetReceipt(ctx, keyID)
	return client.Allowances{Key: []client.Allowance{{Currency: "EUR", MaxDailyTotal: "2.00", Remaining: "1.00"}}, Submitter: []client.Allowance{}}, err
}

func (s echoSigner) CancelRequest(ctx context.Context, request client.Request) (client.CancelResult, error) {
	requestID := request.RequestID
	signed, err := s.GetReceipt(ctx, requestID)
	if requestID == "signed" && len(request.Message) > 0 && !bytes.Equal(request.Message, signed.Message) {
		return client.CancelResult{}, &client.Error{Code: client.CodeRequestIDConflict, LoggedKeyID: signed.KeyID, LoggedMessage: signed.Message}
	}
	if err != nil || requestID == "signed" {
		return client.CancelResult{Receipt: signed}, err
	}
	return client.CancelResult{Cancellation: &receipt.Cancellation{RequestID: requestID, Entry: signed.Entry, Proof: signed.Proof}}, nil
}

// testServer checks every response against the OpenAPI document that it serves.
type testServer struct {
	*httptest.Server
	t        *testing.T
	handler  *Handler
	document *openapi3.T
	// seenResponses holds "<operation ID> <status>".
	seenResponses map[string]bool
}

func startServer(t *testing.T, signer Signer) *testServer {
	s := &testServer{t: t, handler: NewHandler(signer, testToken, nil), seenResponses: map[string]bool{}}
	s.Server = httptest.NewServer(s.handler)
	t.Cleanup(s.Close)
	var err error
	s.document, err = openapi3.NewLoader().LoadFromData(s.sendRequest(http.MethodGet, "/openapi.yaml", "", nil).body)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, s.document.Validate(t.Context()))
	return s
}

type testResponse struct {
	status int
	header http.Header
	body   []byte
}

func (s *testServer) sendRequest(method, path, authorization string, body io.Reader) testResponse {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.URL+path, body)
	assert.RequireNoError(s.t, err)
	request.Header.Set("Authorization", authorization)
	response, err := s.Client().Do(request)
	assert.RequireNoError(s.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	assert.RequireNoError(s.t, err)

	if strings.HasPrefix(path, receiptsPrefix) {
		path = receiptsPrefix + "{request_id}"
	} else if strings.HasPrefix(path, allowancesPrefix) {
		path = allowancesPrefix + "{key_id}"
	}
	if s.document != nil && s.document.Paths.Value(path) != nil {
		if operation := s.document.Paths.Value(path).GetOperation(method); operation != nil {
			s.seenResponses[fmt.Sprint(operation.OperationID, " ", response.StatusCode)] = true
			assert.RequireNoError(s.t, openapi3filter.ValidateResponse(s.t.Context(), &openapi3filter.ResponseValidationInput{
				RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: &routers.Route{Spec: s.document, Operation: operation}},
				Status:                 response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(content)),
				Options: &openapi3filter.Options{IncludeResponseStatus: true},
			}))
		}
	}
	return testResponse{response.StatusCode, response.Header, content}
}

func (s *testServer) postBody(path, body string) testResponse {
	s.t.Helper()
	return s.sendRequest(http.MethodPost, path, "Bearer "+testToken, strings.NewReader(body))
}

func (r testResponse) requireProblem(t *testing.T, status int, code client.Code, detail string) {
	t.Helper()
	var problem client.Error
	assert.RequireNoError(t, json.Unmarshal(r.body, &problem))
	if r.status != status || problem.Code != code || !strings.Contains(problem.Detail, detail) || r.header.Get("Content-Type") != "application/problem+json" {
		t.Fatalf("got %d %s %s, expected a problem with %d, %s and %q", r.status, r.header.Get("Content-Type"), r.body, status, code, detail)
	}
}

func wrapBatch(requests ...string) string {
	return `{"requests":[` + strings.Join(requests, ",") + `]}`
}

func TestServerGivesExactlyTheDocumentedResponses(t *testing.T) {
	s := startServer(t, echoSigner{})
	const bearer = "Bearer " + testToken
	s.postBody("/v1/payouts/prepare", wrapPayouts(formatPayout("a"))).requireProblem(t, 503, client.CodeUnavailable, "no blinding secret")
	s.setSecrets(firstSecret)
	for _, path := range []string{"/v1/payouts", "/v1/payouts/prepare"} {
		s.postBody(path, wrapPayouts(formatPayout("a"), "{}"))
		s.postBody(path, `{"approvers":[]}`).requireProblem(t, 400, client.CodeInvalidRequest, "approvers")
		s.sendRequest(http.MethodPost, path, "", nil)
		s.postBody(path, wrapPayouts(strings.Repeat("{},", client.MaxBatchSize)+"{}")).requireProblem(t, 413, client.CodeTooLarge, "15000")
		s.postWithTimeout(path).requireProblem(t, 408, client.CodeRequestTimeout, "in time")
	}
	for code, status := range map[client.Code]int{
		"invalid_request": 400, "forbidden": 403, "unknown_key": 404, "not_found": 404,
		"request_id_conflict": 409, "too_large": 413, "overloaded": 429, "unavailable": 503,
		"cancelled": 410, "limit_exceeded": 403, "request_timeout": 408,
	} {
		body := strings.Replace(validRequest, `"a"`, `"`+string(code)+`"`, 1)
		s.postBody("/v1/sign", body).requireProblem(t, status, code, "newline")
		s.postBody("/v1/sign-batch", wrapBatch(body, validRequest))
		s.postBody("/v1/payouts", wrapPayouts(formatPayout(string(code))))
		if status != http.StatusGone {
			s.postBody("/v1/cancel", body).requireProblem(t, status, code, "newline")
		}
		if status != http.StatusConflict && status != http.StatusRequestTimeout && status != http.StatusRequestEntityTooLarge {
			s.sendRequest(http.MethodGet, receiptsPrefix+string(code), bearer, nil).requireProblem(t, status, code, "newline")
			if status != http.StatusGone {
				s.sendRequest(http.MethodGet, allowancesPrefix+string(code), bearer, nil).requireProblem(t, status, code, "newline")
			}
		}
	}
	s.sendRequest(http.MethodGet, receiptsPrefix+"archived", bearer, nil).requireProblem(t, 409, client.CodeArchived, "newline")
	s.postBody("/v1/cancel", `{"request_id":"archived","key_id":"k"}`).requireProblem(t, 409, client.CodeArchived, "newline")
	for _, authorization := range []string{bearer, ""} {
		s.sendRequest(http.MethodPost, "/v1/sign", authorization, strings.NewReader(validRequest))
		s.sendRequest(http.MethodPost, "/v1/sign-batch", authorization, strings.NewReader("{}"))
		s.sendRequest(http.MethodPost, "/v1/cancel", authorization, strings.NewReader(`{"request_id":"a","key_id":"k"}`))
		s.sendRequest(http.MethodPost, "/v1/cancel", authorization, strings.NewReader(`{"request_id":"signed","key_id":"k"}`))
		s.sendRequest(http.MethodGet, receiptsPrefix+"a", authorization, nil)
		s.sendRequest(http.MethodGet, allowancesPrefix+"a", authorization, nil)
		s.sendRequest(http.MethodGet, "/v1/policy", authorization, nil)
		s.sendRequest(http.MethodGet, "/openapi.yaml", authorization, nil)
	}
	s.postBody("/v1/sign-batch", wrapBatch(strings.Repeat("{},", client.MaxBatchSize)+"{}")).requireProblem(t, 413, client.CodeTooLarge, "15000")
	s.requestEachKeysStatus()
	s.requestEachLookupsStatus()
	s.requestEachRouteOutsideItsGroup()
	s.sendRequest(http.MethodGet, "/v1/cluster", bearer, nil)
	s.sendRequest(http.MethodGet, "/v1/cluster", "", nil).requireProblem(t, 401, client.CodeUnauthenticated, "Bearer")
	full := startServer(t, echoSigner{})
	full.handler.memory.limit, full.seenResponses = 0, s.seenResponses
	full.sendRequest(http.MethodGet, "/v1/policy", bearer, nil).requireProblem(t, 429, client.CodeOverloaded, "memory")
	full.sendRequest(http.MethodGet, "/v1/cluster", bearer, nil).requireProblem(t, 429, client.CodeOverloaded, "memory")
	full.postBody("/v1/lookups", "{}").requireProblem(t, 429, client.CodeOverloaded, "memory")
	full.postBody("/v1/payouts/prepare", "{}").requireProblem(t, 429, client.CodeOverloaded, "memory")
	for _, item := range s.document.Paths.Map() {
		for _, operation := range item.Operations() {
			for status := range operation.Responses.Map() {
				if !s.seenResponses[operation.OperationID+" "+status] {
					t.Errorf("%s never answered with the documented status %s", operation.OperationID, status)
				}
			}
		}
	}
}

func TestCancellationComparesTheMessage(t *testing.T) {
	s := startServer(t, echoSigner{})
	caller := gatewayclient.New(s.URL, testToken)
	defer caller.Close()
	request := client.Request{RequestID: "signed", KeyID: "key-0", Message: []byte("pay")}
	if result, err := caller.CancelRequest(t.Context(), request); result.Receipt == nil {
		t.Errorf("the logged message got error %v, expected its receipt", err)
	}
	request.Message = []byte("pay more")
	_, err := caller.CancelRequest(t.Context(), request)
	if problem := client.AsError(err); problem == nil || problem.Code != client.CodeRequestIDConflict || string(problem.LoggedMessage) != "pay" {
		t.Errorf("another message got error %+v, expected a conflict with the logged message", problem)
	}
	s.postBody("/v1/cancel", `{"request_id":"signed","key_id":"k","message":"eA=="}`).requireProblem(t, 409, client.CodeRequestIDConflict, "")
	s.postBody("/v1/cancel", `{"request_id":"signed","key_id":"k","message":""}`).requireProblem(t, 400, client.CodeInvalidRequest, "message is empty")
}

func TestAuthenticationAndRouting(t *testing.T) {
	s := startServer(t, echoSigner{onCall: func() { t.Error("the call reached the signer") }})
	for _, authorization := range []string{"", "Bearer", "Bearer ", testToken, "Basic " + testToken, "Bearer " + testToken + "x", "Bearer " + testToken[1:]} {
		s.sendRequest(http.MethodPost, "/v1/sign", authorization, strings.NewReader(validRequest)).requireProblem(t, 401, client.CodeUnauthenticated, "")
	}
	for _, path := range []string{"/", "/v1/sign/", "/v1//sign", "/v1/receipts", "/v2/sign", "//v1/receipts/a"} {
		s.sendRequest(http.MethodPost, path, "bearer "+testToken, nil).requireProblem(t, 404, client.CodeUnknownRoute, "route")
	}
	response := s.sendRequest(http.MethodGet, "/v1/sign", "Bearer "+testToken, nil)
	response.requireProblem(t, 405, statuscodes.CodeMethodNotAllowed, "POST")
	if allowed := response.header.Get("Allow"); allowed != http.MethodPost {
		t.Fatalf("Allow is %q, expected POST", allowed)
	}
}

var invalidRequests = map[string]string{
	`7`:                               "must be a JSON object",
	`null`:                            "must be a JSON object",
	`[{"request_id":"a"}]`:            "must be a JSON object",
	`{}`:                              "request_id is missing",
	`{"request_id":"a","key_id":"k"}`: "message is missing",
	`{"request_id":"a","Key_ID":"k","message":"cGF5"}`:                  "key_id is missing",
	`{"request_id":1,"key_id":"k","message":"cGF5"}`:                    "request_id must be a string",
	`{"request_id":"a","key_id":null,"message":"cGF5"}`:                 "key_id must be a string",
	`{"request_id":"a","key_id":"k","message":[1,{"a":2}]}`:             "message must be a string",
	`{"request_id":"a","key_id":"k","message":"cG\r\nF5"}`:              "line breaks",
	`{"request_id":"a","key_id":"k","message":"cGE=\n"}`:                "line breaks",
	`{"request_id":"a","key_id":"k","message":"cGE"}`:                   "base64",
	`{"request_id":"a","key_id":"k","message":"cGF="}`:                  "base64",
	`{"request_id":"a","key_id":"k","message":"-_-_"}`:                  "base64",
	`{"request_id":"a","key_id":"k","message":"cGF5","message":"eHh4"}`: "message occurs more than once",
}

func TestInvalidRequestFailsOnlyItself(t *testing.T) {
	s := startServer(t, echoSigner{})
	for body, detail := range invalidRequests {
		s.postBody("/v1/sign", body).requireProblem(t, 400, client.CodeInvalidRequest, detail)
		var response struct{ Results []client.Result }
		assert.RequireNoError(t, json.Unmarshal(s.postBody("/v1/sign-batch", wrapBatch(body, validRequest, body)).body, &response))
		if len(response.Results) != 3 || response.Results[1].Receipt == nil || !reflect.DeepEqual(response.Results[0], response.Results[2]) ||
			response.Results[0].Err == nil || !strings.Contains(response.Results[0].Err.Detail, detail) {
			t.Errorf("%s: got results %+v, expected a receipt between two errors with %q", body, response.Results, detail)
		}
	}
}

func TestInvalidBodyFailsTheCall(t *testing.T) {
	s := startServer(t, echoSigner{onCall: func() { t.Error("the call reached the signer") }})
	batch := wrapBatch(validRequest)
	for _, body := range []string{
		"", "[]", "{}", `{"requests":[]}`, `{"requests":null}`, `{"requests":{}}`, `{7:1}`, batch + "{}", batch + "x", batch[:len(batch)-1],
		`{"requests":[],` + batch[1:], wrapBatch(validRequest, ""), wrapBatch(validRequest, strings.Repeat("[", 1<<20)),
	} {
		s.postBody("/v1/sign-batch", body).requireProblem(t, 400, client.CodeInvalidRequest, "")
	}
	for _, body := range []string{"", validRequest + validRequest, validRequest[:20], "request_id=a"} {
		s.postBody("/v1/sign", body).requireProblem(t, 400, client.CodeInvalidRequest, "body")
	}
}

func TestEscapesAndUnknownFieldsAreAccepted(t *testing.T) {
	s := startServer(t, echoSigner{})
	var signed receipt.Receipt
	assert.RequireNoError(t, signed.UnmarshalJSON(s.postBody("/v1/sign", ` {"note":{"message":1}, "message":"Pz8\/", "key\u005fid":"k", "request_id":"\"\\\u0041"} `).body))
	if signed.RequestID != `"\A` || signed.KeyID != "k" || string(signed.Message) != "???" {
		t.Fatalf("got request_id %q, key_id %q and message %q", signed.RequestID, signed.KeyID, signed.Message)
	}
}

func TestClientRoundTripsEveryRequestID(t *testing.T) {
	s := startServer(t, echoSigner{})
	caller := gatewayclient.New(s.URL+"/", testToken+"\n")
	defer caller.Close()
	var requests []client.Request
	for _, requestID := range []string{".", "..", "/", "//a/", "a/../b", "%", "%2F", "%252F", "a b+c", "?#&;", `"\<>`, "../sign"} {
		request := client.Request{RequestID: requestID, KeyID: "key-0", Message: bytes.Repeat([]byte{0xff}, client.MaxMessageSize)}
		requests = append(requests, request)
		fetched, err := caller.GetReceipt(t.Context(), requestID)
		assert.RequireNoError(t, err)
		signed, err := caller.Sign(t.Context(), request)
		assert.RequireNoError(t, err)
		if fetched.RequestID != requestID || signed.RequestID != requestID {
			t.Errorf("got IDs %q and %q, expected %q", fetched.RequestID, signed.RequestID, requestID)
		}
	}
	requests = append(requests, client.Request{RequestID: "forbidden", Message: []byte{1}})
	results, err := caller.SignBatch(t.Context(), requests)
	assert.RequireNoError(t, err)
	if expected, _ := (echoSigner{}).SignBatch(t.Context(), requests); !reflect.DeepEqual(results, expected) {
		t.Fatal("the batch's results changed in transit")
	}
}

func TestBodySizeLimit(t *testing.T) {
	t.Parallel()
	s := startServer(t, echoSigner{})
	largest := validRequest + strings.Repeat(" ", maxBodySize-len(validRequest))
	if response := s.postBody("/v1/sign", largest); response.status != http.StatusOK {
		t.Fatalf("a body of %d bytes got %s", maxBodySize, response.body)
	}
	s.postBody("/v1/sign", largest+" ").requireProblem(t, 413, client.CodeTooLarge, "body")
	chunked := io.MultiReader(strings.NewReader(largest), strings.NewReader(" "))
	s.sendRequest(http.MethodPost, "/v1/sign", "Bearer "+testToken, chunked).requireProblem(t, 413, client.CodeTooLarge, "body")
}

func TestMemoryBudgetRefusesAndRecovers(t *testing.T) {
	const bodySize = 1 << 20
	body := validRequest + strings.Repeat(" ", bodySize)
	calls := make(chan struct{})
	handler := NewHandler(echoSigner{onCall: func() { calls <- struct{}{}; <-calls }}, testToken, nil)
	handler.memory.limit = bodySize * 3 / 2
	sendBody := func(reader io.Reader) int {
		request, response := httptest.NewRequest(http.MethodPost, "/v1/sign", reader), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+testToken)
		handler.ServeHTTP(response, request)
		return response.Code
	}
	firstStatus := make(chan int)
	go func() { firstStatus <- sendBody(strings.NewReader(body)) }()
	<-calls
	for _, reader := range []io.Reader{strings.NewReader(body), io.MultiReader(strings.NewReader(body))} {
		if status := sendBody(reader); status != http.StatusTooManyRequests {
			t.Errorf("%T: status is %d, expected 429", reader, status)
		}
	}
	close(calls)
	if status := <-firstStatus; status != http.StatusOK || handler.memory.reservedBytes != 0 {
		t.Fatalf("got status %d and %d reserved bytes, expected 200 and 0", status, handler.memory.reservedBytes)
	}
}

// FuzzDecodeBatch compares the decoder with encoding/json.
func FuzzDecodeBatch(f *testing.F) {
	f.Add([]byte(wrapBatch(validRequest, `{"request_id":"\u0041","key_id":"k","message":"Pz8\/","x":[]}`)))
	for body := range invalidRequests {
		f.Add([]byte(wrapBatch(body)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		requests, results, err := decodeBatch(bytes.NewReader(body))
		if err != nil {
			return
		}
		var members map[string]json.RawMessage
		var elements []json.RawMessage
		assert.RequireNoError(t, json.Unmarshal(body, &members))
		assert.RequireNoError(t, json.Unmarshal(members["requests"], &elements))
		if len(elements) != len(results) {
			t.Fatalf("got %d results, expected %d", len(results), len(elements))
		}
		for position, element := range elements {
			if results[position].Err != nil {
				continue
			}
			var fields map[string]json.RawMessage
			var expected client.Request
			assert.RequireNoError(t, json.Unmarshal(element, &fields))
			assert.RequireNoError(t, json.Unmarshal(fields["request_id"], &expected.RequestID))
			assert.RequireNoError(t, json.Unmarshal(fields["message"], &expected.Message))
			// Converting to runes replaces invalid UTF-8 as encoding/json does.
			if string([]rune(requests[0].RequestID)) != expected.RequestID || !bytes.Equal(requests[0].Message, expected.Message) {
				t.Fatalf("got request %+v, expected %+v", requests[0], expected)
			}
			requests = requests[1:]
		}
	})
}
