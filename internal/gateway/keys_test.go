package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// CreateKeys gives the ID "substituted" the entry of another key.
func (s echoSigner) CreateKeys(ctx context.Context, keyIDs []string) (results []client.KeyResult, _ error) {
	for _, keyID := range keyIDs {
		signed, err := s.GetReceipt(ctx, keyID)
		if err != nil && client.AsError(err).IsRetryable() {
			return nil, err
		}
		result := client.KeyResult{Err: client.AsError(err)}
		if err == nil {
			entry := receipt.ActivationEntry{PublicKey: [32]byte{7}, KeyID: []byte(strings.Replace(keyID, "substituted", "other", 1))}
			result.Key = &receipt.Key{KeyID: keyID, PublicKey: entry.PublicKey[:], Entry: entry.Append(nil), Proof: signed.Proof}
		}
		results = append(results, result)
	}
	return results, nil
}

func (s *testServer) requestEachKeysStatus() {
	const path = "/v1/keys"
	s.postBody(path, `{"key_ids":["m-1","forbidden"]}`)
	s.sendRequest(http.MethodPost, path, "", nil).requireProblem(s.t, 401, client.CodeUnauthenticated, "token")
	s.postBody(path, `{"key_ids":[]}`).requireProblem(s.t, 400, client.CodeInvalidRequest, "empty")
	s.postBody(path, `{"key_ids":["m-1"],"limit":"5.00"}`).requireProblem(s.t, 400, client.CodeInvalidRequest, "limit")
	s.postBody(path, `{"key_ids":[`+strings.Repeat(`"m",`, client.MaxBatchSize)+`"m"]}`).requireProblem(s.t, 413, client.CodeTooLarge, "15000")
	s.postWithTimeout(path).requireProblem(s.t, 408, client.CodeRequestTimeout, "in time")
	s.postBody(path, `{"key_ids":["overloaded"]}`).requireProblem(s.t, 429, client.CodeOverloaded, "newline")
	s.postBody(path, `{"key_ids":["unavailable"]}`).requireProblem(s.t, 503, client.CodeUnavailable, "newline")
}

func TestInvalidElementFailsOnlyItsOwnKey(t *testing.T) {
	s := startServer(t, echoSigner{})
	var response struct{ Results []client.KeyResult }
	body := `{"key_ids":[7,"m-\u0031",{"a":[]},"limit_exceeded","` + strings.Repeat("m", maxStringSize) + `",null,"m-2"]}`
	assert.RequireNoError(t, json.Unmarshal(s.postBody("/v1/keys", body).body, &response))
	var outcomes []string
	for _, result := range response.Results {
		if result.Err != nil {
			outcomes = append(outcomes, string(result.Err.Code))
		} else {
			assert.RequireNoError(t, result.Key.CheckEntry())
			outcomes = append(outcomes, result.Key.KeyID)
		}
	}
	if expected := "invalid_request m-1 invalid_request limit_exceeded invalid_request invalid_request m-2"; strings.Join(outcomes, " ") != expected {
		t.Errorf("got the results %q, expected %q", outcomes, expected)
	}
}

func TestGatewayClientRefusesTheEntryOfAnotherKey(t *testing.T) {
	caller := gatewayclient.New(startServer(t, echoSigner{}).URL, testToken)
	defer caller.Close()
	if results, err := caller.CreateKeys(t.Context(), []string{"m-1"}); err != nil || results[0].Key.Proof.Index != 7 {
		t.Errorf("got the results %+v and error %v, expected a key", results, err)
	}
	if _, err := caller.CreateKeys(t.Context(), []string{"m-1", "substituted"}); err == nil {
		t.Error("the client accepted the entry of another key")
	}
}
