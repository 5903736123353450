package gateway

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/approver"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// The behaviours of a stub of an approval service.
const (
	serviceApproves = "approves"
	serviceRefuses  = "refuses"
	serviceFails    = "fails"
	serviceHangs    = "hangs"
)

// quorumSigner needs quorum approvals for each request ID that starts with new.
type quorumSigner struct {
	echoSigner
	// The call with the number unsentCall sends no request, although it returns results.
	quorum, callCount, failingCall, unsentCall int
}

func (s *quorumSigner) SignBatch(ctx context.Context, requests []client.Request) ([]client.Result, error) {
	if s.callCount++; s.callCount == s.failingCall {
		return nil, client.Errorf(client.CodeOverloaded, "this call sent nothing")
	}
	results, err := s.echoSigner.SignBatch(ctx, requests)
	for i, request := range requests {
		covering := slices.DeleteFunc(slices.Clone(request.Approvals), func(a *client.Approval) bool { return !a.CoversMessage(request.Message) })
		if strings.HasPrefix(request.RequestID, "new") && len(covering) < s.quorum {
			results[i] = client.Result{Err: client.Errorf(client.CodeApprovalRequired, "max-amount")}
		}
		if s.callCount == s.unsentCall {
			results[i] = client.Result{Err: client.Errorf(client.CodeOverloaded, "this call did not send it")}
		}
	}
	return results, err
}

func approveMessage(messages ...[]byte) *client.Approval {
	var leaves [][32]byte
	for _, message := range messages {
		leaves = append(leaves, approval.HashMessage(message))
	}
	tree := assert.RequireValue(approval.NewTree(leaves))
	return approval.Sign(ed25519.NewKeyFromSeed(make([]byte, 32)), protocol.Digest{}, time.Now().Add(time.Hour), tree)
}

// startServices returns a rule that asks above 1.00 EUR for key-0.
func startServices(t *testing.T, quorum int, timeout time.Duration, behaviours ...string) (table *approverTable, askedCount *atomic.Int64) {
	rule := config.ApproverRule{Keys: []string{"key-0"}, AskAbove: map[string]string{"EUR": "1"}, Quorum: quorum, Timeout: timeout}
	tokenPath, askedCount := filepath.Join(t.TempDir(), "token"), new(atomic.Int64)
	assert.RequireNoError(t, os.WriteFile(tokenPath, []byte("token-of-the-approval-service"), 0o600))
	for _, behaviour := range behaviours {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request struct{ Payouts []approver.Payout }
			_ = json.NewDecoder(r.Body).Decode(&request)
			askedCount.Add(int64(len(request.Payouts)))
			var positions []int
			var messages [][]byte
			var refusals []string
			for position, payout := range request.Payouts {
				positions, messages = append(positions, position), append(messages, payout.Message)
				refusals = append(refusals, fmt.Sprintf(`{"position":%d,"reason":"not listed"}`, position))
			}
			switch behaviour {
			case serviceApproves:
				_ = json.NewEncoder(w).Encode(map[string]any{"approved": positions, "approval": approveMessage(messages...)})
			case serviceRefuses:
				_, _ = fmt.Fprintf(w, `{"refusals":[%s]}`, strings.Join(refusals, ","))
			case serviceFails:
				w.WriteHeader(http.StatusBadGateway)
			case serviceHangs:
				<-t.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		rule.Services = append(rule.Services, config.RemoteServer{URL: server.URL, TokenFile: tokenPath})
	}
	return assert.RequireValue(newApproverTable([]config.ApproverRule{rule}, nil, discardLogger)), askedCount
}

func buildEuroRequest(requestID, keyID string, minorUnits uint64) client.Request {
	payout := receipt.Payout{RequestID: requestID, KeyID: keyID, Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: minorUnits}, Beneficiary: "Ada"}
	return client.Request{RequestID: requestID, KeyID: keyID, Message: assert.RequireValue(payout.BuildMessage())}
}

func TestOnlyThePartiesRefuseAPayout(t *testing.T) {
	const neverReached = time.Hour
	large, small, logged := buildEuroRequest("new", "key-0", 101), buildEuroRequest("new", "key-0", 100), buildEuroRequest("logged", "key-0", 101)
	approved := large
	approved.Approvals = []*client.Approval{approveMessage(small.Message), approveMessage(large.Message)}
	for name, c := range map[string]struct {
		request       client.Request
		services      string
		quorum        int
		signer        quorumSigner
		timeout       time.Duration
		expectedError string
		expectedCalls int
	}{
		"above the bound":            {large, "approves", 1, quorumSigner{quorum: 1}, neverReached, "", 1},
		"daily total":                {small, "approves hangs", 1, quorumSigner{quorum: 1}, neverReached, "", 2},
		"needs none":                 {small, "hangs", 1, quorumSigner{}, neverReached, "", 1},
		"other key":                  {buildEuroRequest("new", "key-1", 101), "hangs", 1, quorumSigner{quorum: 1}, neverReached, "approval_required: max-amount", 1},
		"approved by a person":       {approved, "hangs", 1, quorumSigner{quorum: 1}, neverReached, "", 1},
		"person and service":         {approved, "approves", 1, quorumSigner{quorum: 2}, neverReached, "", 2},
		"two of three":               {large, "hangs approves approves", 2, quorumSigner{quorum: 2}, neverReached, "", 1},
		"quorum is set too low":      {large, "approves approves", 1, quorumSigner{quorum: 2}, neverReached, "", 2},
		"refused":                    {large, "refuses", 1, quorumSigner{quorum: 1}, neverReached, `approval_required: max-amount; the approval service`, 1},
		"refusal prevents quorum":    {large, "refuses fails", 2, quorumSigner{quorum: 2}, neverReached, "approval_required", 1},
		"failure prevents quorum":    {large, "refuses fails", 1, quorumSigner{quorum: 1}, neverReached, "unavailable", 1},
		"timeout":                    {large, "hangs", 1, quorumSigner{quorum: 1}, 20 * time.Millisecond, "unavailable", 1},
		"logged, service refuses":    {logged, "refuses", 1, quorumSigner{quorum: 1}, neverReached, "", 1},
		"logged, service hangs":      {logged, "hangs", 1, quorumSigner{quorum: 1}, 20 * time.Millisecond, "", 1},
		"second round is overloaded": {small, "approves", 1, quorumSigner{quorum: 1, failingCall: 2}, neverReached, "unavailable", 2},
		"second round is cut off":    {small, "approves", 1, quorumSigner{quorum: 1, unsentCall: 2}, neverReached, "unavailable", 2},
	} {
		t.Run(name, func(t *testing.T) {
			table, _ := startServices(t, c.quorum, c.timeout, strings.Fields(c.services)...)
			startedAt := time.Now()
			results, err := table.signBatch(t.Context(), &c.signer, []client.Request{buildEuroRequest("other", "key-0", 1), c.request})
			assert.RequireNoError(t, err)
			if _, err := results[1].Unpack(); c.expectedError == "" {
				assert.RequireNoError(t, err)
			} else if err == nil || !strings.HasPrefix(err.Error(), c.expectedError) {
				t.Errorf("error is %v, expected %s", err, c.expectedError)
			}
			if results[0].Err != nil || c.signer.callCount != c.expectedCalls {
				t.Errorf("the other payout has the error %v; got %d rounds, expected %d", results[0].Err, c.signer.callCount, c.expectedCalls)
			}
			if time.Since(startedAt) >= client.CallTimeout {
				t.Error("the call has waited for a service that it does not need")
			}
		})
	}
}

func TestNoServiceHearsOfARequestOutsideTheScope(t *testing.T) {
	s := startServer(t, &quorumSigner{quorum: 1})
	s.setSecrets(firstSecret)
	table, askedCount := startServices(t, 1, time.Minute, serviceApproves)
	s.handler.callers.approvers = table
	bearer := s.installToken(config.ScopedToken{Routes: []string{string(tokens.RoutesPay)}, Keys: []string{"key-0"}, RequestIDPrefix: "new/"})
	formatBody := func(requestID string) string {
		return formatRequest(requestID, "key-0", buildEuroRequest(requestID, "key-0", 101).Message)
	}
	for _, call := range [][3]string{
		{"/v1/sign", formatBody("new-1"), "forbidden"}, {"/v1/sign", formatBody("new/1"), "ok"},
		{"/v1/sign-batch", wrapBatch(formatBody("new-1"), formatBody("new/1")), "forbidden ok"},
		{"/v1/payouts", wrapPayouts(formatPayout("new-1"), formatPayout("new/1")), "forbidden ok"},
	} {
		if codes := s.sendRequest(http.MethodPost, call[0], bearer, strings.NewReader(call[1])).listCodes(); codes != call[2] {
			t.Errorf("%s: codes are %s, expected %s", call[0], codes, call[2])
		}
	}
	if askedCount.Load() != 3 {
		t.Errorf("the service was asked about %d payouts, expected the 3 within the scope", askedCount.Load())
	}
}

// dailyTotalSigner is a logSigner that needs an approval for a new payout of 0.50 EUR or more.
type dailyTotalSigner struct{ logSigner }

func (s *dailyTotalSigner) SignBatch(ctx context.Context, requests []client.Request) (results []client.Result, err error) {
	for _, request := range requests {
		amount, _, _ := receipt.CheckMessage(request.Message, []byte(request.RequestID), []byte(request.KeyID))
		request.RequestID = receipt.CanonicalizeRequestID(request.RequestID)
		if s.messages[request.RequestID] == nil && amount.MinorUnits >= 50 && len(request.Approvals) == 0 {
			results = append(results, client.Result{Err: client.Errorf(client.CodeApprovalRequired, "max-daily-total")})
		} else {
			results = append(results, assert.RequireValue(s.logSigner.SignBatch(ctx, []client.Request{request}))...)
		}
	}
	return results, nil
}

func TestApprovalRoundKeepsRequestsWithOneIDInOrder(t *testing.T) {
	const uuid = "0f8fad5b-d9cb-469f-a165-70867728950e"
	for _, c := range []struct {
		behaviour     string
		firstAmount   uint64
		expectedCodes string
	}{
		{serviceApproves, 50, "ok ok request_id_conflict request_id_conflict"},
		{serviceRefuses, 50, "approval_required ok ok request_id_conflict"},
		{serviceFails, 50, "unavailable ok unavailable unavailable"},
		{serviceFails, 101, "unavailable ok unavailable unavailable"},
	} {
		// Without a wait, the services answer after the first round has been selected.
		for variant := range 4 {
			laterID := []string{uuid, strings.ToUpper(uuid)}[variant%2]
			table, _ := startServices(t, 1, time.Hour, c.behaviour)
			table.sequenceWait = []time.Duration{0, time.Hour}[variant/2]
			requests := []client.Request{buildEuroRequest(uuid, "key-0", c.firstAmount), buildEuroRequest("other", "key-0", 1), buildEuroRequest(laterID, "key-0", 5), buildEuroRequest(laterID, "key-1", 6)}
			results := assert.RequireValue(table.signBatch(t.Context(), &dailyTotalSigner{logSigner{messages: map[string][]byte{}}}, requests))
			if codes := formatCodes(results); codes != c.expectedCodes {
				t.Errorf("service %s, first amount %d, later ID %s: codes are %s, expected %s", c.behaviour, c.firstAmount, laterID, codes, c.expectedCodes)
			}
		}
	}
}

func formatCodes(results []client.Result) string {
	codes := make([]string, len(results))
	for i, result := range results {
		if codes[i] = codeOK; result.Err != nil {
			codes[i] = string(result.Err.Code)
		}
	}
	return strings.Join(codes, " ")
}

func TestExpiredApprovalsDisplaceNoValidOne(t *testing.T) {
	request := buildEuroRequest("new", "key-0", 101)
	ofPerson, ofService := approveMessage(request.Message), approveMessage(request.Message)
	expired := approval.Sign(ed25519.NewKeyFromSeed(make([]byte, 32)), protocol.Digest{}, time.Now().Add(-time.Hour), ofPerson.GetTree())
	request.Approvals = append(slices.Repeat([]*client.Approval{expired}, client.MaxApprovals-1), ofPerson)
	q := &inquiry{payout: approver.Payout{Message: request.Message}, approvals: []*client.Approval{ofService}}
	if sent := q.addApprovals(request).Approvals; len(sent) > client.MaxApprovals || !slices.Contains(sent, ofPerson) || !slices.Contains(sent, ofService) {
		t.Errorf("got %d approvals, expected at most %d, with those of the person and of the service", len(sent), client.MaxApprovals)
	}
}
