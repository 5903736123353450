package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

var (
	firstSecret  = config.BlindingSecret{ID: "00000001", Key: bytes.Repeat([]byte{1}, 32)}
	secondSecret = config.BlindingSecret{ID: "00000002", Key: bytes.Repeat([]byte{2}, 32)}
)

func (s *testServer) setSecrets(secrets ...config.BlindingSecret) {
	s.handler.blindingSecrets.Store(&secrets)
}

// postWithTimeout sends a body whose read passes its deadline.
func (s *testServer) postWithTimeout(path string) testResponse {
	request, recorder := httptest.NewRequest(http.MethodPost, path, iotest.ErrReader(os.ErrDeadlineExceeded)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+testToken)
	s.handler.ServeHTTP(recorder, request)
	s.seenResponses[fmt.Sprint(s.document.Paths.Value(path).Post.OperationID, " ", recorder.Code)] = true
	return testResponse{recorder.Code, recorder.Header(), recorder.Body.Bytes()}
}

// formatPayout writes a valid payout as Python's json.dumps does, and then applies pairs of old and new text.
func formatPayout(requestID string, pairs ...string) string {
	return strings.NewReplacer(pairs...).Replace(`{"request_id": "` + requestID + `", "key_id": "key-0", "amount": "12.5", "currency": "EUR", "executing_bank": "BANKDEFF", "scheme": "sepa", ` +
		`"debtor_name": "Purlane", "debtor_account": "DE02120300000000202051", "beneficiary": "Jos\u00e9", "account": "DE89 3704 0044 0532 0130 00", "reference": ""}`)
}

func wrapPayouts(payouts ...string) string { return `{"payouts":[` + strings.Join(payouts, ",") + `]}` }

// logSigner keeps the first message of each request ID.
type logSigner struct {
	echoSigner
	mutex    sync.Mutex
	messages map[string][]byte
	// lookupCode is the error of every lookup, or empty. The call of SignBatch with the number failingCall is overloaded.
	lookupCode             client.Code
	callCount, failingCall int
	// archivedID is an ID whose lookup answers archived.
	archivedID string
}

func startLogServer(t *testing.T) (*testServer, *logSigner) {
	signer := &logSigner{messages: map[string][]byte{}}
	s := startServer(t, signer)
	s.setSecrets(firstSecret)
	return s, signer
}

func (s *logSigner) SignBatch(ctx context.Context, requests []client.Request) (results []client.Result, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callCount++; s.callCount == s.failingCall {
		return nil, client.Errorf(client.CodeOverloaded, "this call sent nothing")
	}
	for _, request := range requests {
		if s.messages[request.RequestID] == nil {
			s.messages[request.RequestID] = request.Message
		}
		result := client.Result{Err: client.Errorf(client.CodeRequestIDConflict, "another message")}
		if bytes.Equal(s.messages[request.RequestID], request.Message) {
			result = client.Result{Receipt: assert.RequireValue(s.Sign(ctx, request))}
		}
		results = append(results, result)
	}
	return results, nil
}

func (s *logSigner) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lookupCode != "" {
		return nil, client.Errorf(s.lookupCode, "lookup")
	} else if requestID == s.archivedID {
		return nil, client.Errorf(client.CodeArchived, "lookup")
	} else if s.messages[requestID] == nil {
		return nil, client.Errorf(client.CodeNotFound, "lookup")
	}
	return s.Sign(ctx, client.Request{RequestID: requestID, KeyID: "key-0", Message: s.messages[requestID]})
}

func (s *testServer) signPayouts(payouts ...string) []client.Result {
	s.t.Helper()
	var response struct{ Results []client.Result }
	body := s.postBody("/v1/payouts", wrapPayouts(payouts...)).body
	if err := json.Unmarshal(body, &response); err != nil || len(response.Results) != len(payouts) {
		s.t.Fatalf("response is %s, expected %d results: %v", body, len(payouts), err)
	}
	return response.Results
}

func (s *testServer) requireReceipt(payout string) *receipt.Receipt {
	s.t.Helper()
	signed, err := s.signPayouts(payout)[0].Unpack()
	assert.RequireNoError(s.t, err)
	return signed
}

func (s *testServer) checkRefusal(payout string, code client.Code, detail string) {
	s.t.Helper()
	if err := s.signPayouts(payout)[0].Err; err == nil || err.Code != code || !strings.Contains(err.Detail, detail) {
		s.t.Errorf("%s: error is %v, expected %s and %q", payout, err, code, detail)
	}
}

func TestPayoutReachesTheSignerWithoutItsInstruction(t *testing.T) {
	s, signer := startLogServer(t)
	var prepared struct {
		Results []struct{ Payout preparedPayout }
	}
	assert.RequireNoError(t, json.Unmarshal(s.postBody("/v1/payouts/prepare", wrapPayouts(formatPayout(`p\"1`))).body, &prepared))
	if len(signer.messages) != 0 {
		t.Fatal("the preparation has logged a message")
	}
	signed := s.requireReceipt(formatPayout(`p\"1`))
	// OpenSSL computes this salt from the documented derivation. A retry depends on it for ever.
	const expectedSalt = "dd1c4755765e2d68dc18db5085790d00"
	if string(signed.BuildRecord()) != payoutcases.Record || fmt.Sprintf("%x", signed.InstructionSalt) != expectedSalt || bytes.Contains(signer.messages[`p"1`], []byte("DE89")) {
		t.Errorf("record is %s, salt %x and message %s", signed.BuildRecord(), signed.InstructionSalt, signer.messages[`p"1`])
	}
	if p := prepared.Results[0].Payout; !bytes.Equal(p.Message, signed.Message) || !bytes.Equal(p.Instruction, signed.Instruction) || !bytes.Equal(p.InstructionSalt, signed.InstructionSalt) {
		t.Errorf("preparation is %+v, expected the fields of %+v", p, signed)
	}
	if again := s.requireReceipt(payoutcases.Record); !bytes.Equal(again.Message, signed.Message) {
		t.Errorf("the record has the message %s, expected %s", again.Message, signed.Message)
	}
}

func TestInvalidPayoutConsumesNoID(t *testing.T) {
	s, signer := startLogServer(t)
	for expected, pair := range map[string][2]string{
		`"iban" is unknown`: {`"account"`, `"iban"`}, `"instruction_hash" is unknown`: {`"reference"`, `"instruction_hash"`}, "amount occurs more than once": {`"reference": ""`, `"amount": "1"`},
		"amount must be a string": {`"12.5"`, "12.5"}, "amount is": {"12.5", "12.505"}, "expected a positive": {"12.5", "0"}, "currency is": {"EUR", "GBp"}, "key_id": {"key-0", "key 0"},
		"debtor_name is empty": {`"Purlane"`, "null"}, "executing_bank is empty": {"BANKDEFF", ""}, "beneficiary has invalid UTF-8": {`\u00e9`, `\ud800`},
		"account: account": {"DE89", "DE88"}, "beneficiary: value has 71": {"Jos", strings.Repeat("x", 70)}, "scheme: value is": {"sepa", "ach"}, "type is": {`"reference": ""`, `"type": "x"`},
		"pay_by date 2020-01-01 has passed": {`"reference": ""`, `"pay_by": "2020-01-01"`}, "reference has 9002 bytes": {`""`, `"` + strings.Repeat("x", 9000) + `"`},
	} {
		s.checkRefusal(formatPayout("a", pair[0], pair[1]), client.CodeInvalidRequest, expected)
	}
	if results := s.signPayouts("7", formatPayout("b")); results[0].Err == nil || results[1].Receipt == nil || len(signer.messages) != 1 {
		t.Errorf("results are %+v and the log has %d messages, expected only the second payout", results, len(signer.messages))
	}
}

func TestObjectionRefusesNoLoggedPayout(t *testing.T) {
	s, signer := startLogServer(t)
	expired := formatPayout("a", `"reference": ""`, `"pay_by": "2020-01-01"`)
	signer.messages["a"] = assert.RequireValue(decodePayouts(strings.NewReader(wrapPayouts(expired)), &firstSecret, time.Time{}))[0].Message
	s.requireReceipt(expired)
	signer.lookupCode = client.CodeArchived
	s.requireReceipt(expired)
	signer.lookupCode = client.CodeOverloaded
	s.checkRefusal(expired, client.CodeUnavailable, "has passed")
}

func TestRetryOutlivesItsBlindingSecret(t *testing.T) {
	s, signer := startLogServer(t)
	old := s.requireReceipt(formatPayout("old"))
	s.setSecrets(secondSecret, firstSecret)
	results := s.signPayouts(formatPayout("new"), formatPayout("old"), formatPayout("old", "Jos", "Ren"))
	if !bytes.Contains(results[0].Receipt.Message, []byte(secondSecret.ID)) || !bytes.Equal(results[1].Receipt.AppendJSON(nil), old.AppendJSON(nil)) || results[2].Err.Code != client.CodeRequestIDConflict {
		t.Errorf("results are %+v, expected a payout of the new secret, the old receipt and a conflict", results)
	}
	signer.lookupCode = client.CodeOverloaded
	s.checkRefusal(formatPayout("old"), client.CodeUnavailable, "another blinding secret")

	signer.lookupCode = client.CodeArchived
	s.requireReceipt(formatPayout("old"))
	s.checkRefusal(formatPayout("old", "Jos", "Ren"), client.CodeRequestIDConflict, "permits no new request_id")
	signer.failingCall = signer.callCount + 2
	s.checkRefusal(formatPayout("old"), client.CodeUnavailable, "earlier blinding secret")
}

func TestReplacementGetsTheReceiptOfItsFirstPayout(t *testing.T) {
	s, signer := startLogServer(t)
	inSameCall := s.signPayouts(formatPayout("a"), formatReplacement("b", "a", "BANKDEFF"))[1].Receipt
	for _, signed := range []*receipt.Receipt{inSameCall, s.requireReceipt(formatReplacement("c", "a", "BANKDEFF"))} {
		if signed.Replaced == nil || signed.Replaced.RequestID != "a" {
			t.Errorf("replaced is %+v, expected the receipt of a", signed.Replaced)
		}
	}
	s.checkRefusal(formatReplacement("d", "b", "BANKDEFF"), client.CodeInvalidRequest, "itself a replacement")
	s.checkRefusal(formatReplacement("d", "a", "BANKGB2L"), client.CodeInvalidRequest, "only that bank")
	results := s.signPayouts(formatPayout("e"), formatReplacement("f", "e", "BANKDEFF"), formatReplacement("d", "e", "BANKGB2L"), formatReplacement("d", "f", "BANKDEFF"))
	assert.CheckErrorText(t, results[2].Err, "only that bank")
	assert.CheckErrorText(t, results[3].Err, "itself a replacement")
	signer.lookupCode = client.CodeUnavailable
	s.checkRefusal(formatReplacement("d", "a", "BANKDEFF"), client.CodeUnavailable, "replaces")
	if signer.messages["d"] != nil {
		t.Error("a refused replacement is logged")
	}
}

func TestReloadKeepsEveryBlindingSecret(t *testing.T) {
	directory := t.TempDir()
	configuration := &config.Gateway{TokenFile: filepath.Join(directory, "token"), BlindingSecretFile: filepath.Join(directory, config.BlindingFileName)}
	assert.RequireNoError(t, os.WriteFile(configuration.TokenFile, []byte("a-token-of-16-bytes"), 0o600))
	handler, path := NewHandler(echoSigner{}, testToken, nil), configuration.BlindingSecretFile
	reload := func() error { return reloadCredentials(configuration, newCertificateStore(configuration), handler) }
	assert.RequireNoError(t, reload())
	firstID := assert.RequireValue(config.CreateBlindingSecret(path))
	secondID := assert.RequireValue(config.RotateBlindingSecret(path))
	assert.RequireNoError(t, reload())

	text := assert.RequireValue(os.ReadFile(path))
	assert.RequireNoError(t, os.WriteFile(path, bytes.Replace(text, []byte(firstID), []byte(secondID), 1), 0o600))
	assert.CheckErrorText(t, reload(), "damaged")
	assert.RequireNoError(t, os.Remove(path))
	assert.CheckErrorText(t, reload(), "lacks the secret "+secondID)
	if secrets := *handler.blindingSecrets.Load(); len(secrets) != 2 || secrets[0].ID != secondID || secrets[1].ID != firstID {
		t.Errorf("the gateway has %d secrets, expected %s and %s", len(secrets), secondID, firstID)
	}
}

// An accepted payout is a valid receipt's content, and its record gives the same message again.
func FuzzDecodePayouts(f *testing.F) {
	f.Add(wrapPayouts(formatPayout("a"), payoutcases.Record, formatPayout("b", `"reference": ""`, `"creditor_reference": "rf18 5390 0754 7034", "bank_code": "1-2"`)))
	f.Fuzz(func(t *testing.T, body string) {
		decode := func(body io.Reader) []*privatePayout {
			payouts, _ := decodePayouts(body, &firstSecret, time.Time{})
			return selectPayouts(payouts, func(p *privatePayout) bool { return p.isUnanswered() && p.objection == nil })
		}
		for _, p := range decode(strings.NewReader(body)) {
			record := (&receipt.Receipt{Message: p.Message, Instruction: p.instruction, InstructionSalt: p.salt}).BuildRecord()
			if again := decode(strings.NewReader(wrapPayouts(string(record)))); len(again) != 1 || !bytes.Equal(again[0].Message, p.Message) {
				t.Fatalf("the record %s does not give the message %s", record, p.Message)
			}
		}
	})
}

func TestMissingValueIsSignedOnlyOnceItIsAccepted(t *testing.T) {
	s, _ := startLogServer(t)
	for value, payout := range map[string]string{"payout-None": formatPayout("payout-None"), "Null": formatPayout("a", `Jos\u00e9`, "Null"), "NOTPROVIDED": formatPayout("b", "BANKDEFF", "NOTPROVIDED")} {
		for _, member := range []string{"", `"accept_values": ["other"], `, `"accept_values": "` + value + `", `, `"accept_values": [], "accept_values": ["` + value + `"], `} {
			if problem := s.signPayouts("{" + member + payout[1:])[0].Err; problem == nil || problem.Code != client.CodeInvalidRequest || !strings.Contains(problem.Detail, "accept_values") {
				t.Errorf("%s beside %q has the error %v, expected invalid_request with the override", value, member, problem)
			}
		}
		accepted := s.requireReceipt(`{"accept_values": ["` + value + `"], ` + payout[1:])
		if retried := s.requireReceipt(payout); !bytes.Equal(retried.Message, accepted.Message) {
			t.Errorf("the retry has the message %s, expected %s", retried.Message, accepted.Message)
		}
	}
}
