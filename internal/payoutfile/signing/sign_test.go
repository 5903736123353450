package signing

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// mockSigner returns receipts without valid proofs, unless failCall or
// failRequest returns a code.
type mockSigner struct {
	origin      string
	lookupCode  client.Code // the error of every GetReceipt, or empty
	cancelCode  client.Code // the error of every CancelRequest, or empty
	archivedID  string      // the ID whose GetReceipt fails with CodeArchived
	timestampMS uint64      // of every entry
	maxRows     int         // 0 means no limit
	failCall    func(callNumber int) client.Code
	failRequest func(request *client.Request, attempt int) client.Code

	mutex     sync.Mutex
	callCount int
	attempts  map[string]int
	// logged holds the requests that GetReceipt finds. If it is nil, that finds every ID.
	logged map[string]client.Request
}

func (s *mockSigner) SignBatch(_ context.Context, requests []client.Request) ([]client.Result, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount++
	if s.failCall != nil && s.failCall(s.callCount) != "" {
		return nil, &client.Error{Code: s.failCall(s.callCount)}
	}
	if s.maxRows > 0 && len(requests) > s.maxRows {
		return nil, &client.Error{Code: client.CodeTooLarge}
	}
	if s.attempts == nil {
		s.attempts = map[string]int{}
	}
	results := make([]client.Result, len(requests))
	for i, request := range requests {
		s.attempts[request.RequestID]++
		if s.failRequest != nil {
			if code := s.failRequest(&request, s.attempts[request.RequestID]); code != "" {
				results[i].Err = &client.Error{Code: code}
				continue
			}
		}
		results[i].Receipt = s.createReceipt(request)
	}
	return results, nil
}

func (s *mockSigner) GetReceipt(_ context.Context, requestID string) (*receipt.Receipt, error) {
	if s.lookupCode != "" {
		return nil, &client.Error{Code: s.lookupCode}
	}
	if requestID == s.archivedID {
		return nil, &client.Error{Code: client.CodeArchived}
	}
	if s.logged == nil {
		return s.createReceipt(client.Request{RequestID: requestID}), nil
	}
	request, isLogged := s.logged[requestID]
	if !isLogged {
		return nil, &client.Error{Code: client.CodeNotFound}
	}
	return s.createReceipt(request), nil
}

// CancelRequest supports only a logged ID.
func (s *mockSigner) CancelRequest(_ context.Context, request client.Request) (client.CancelResult, error) {
	if s.cancelCode != "" {
		return client.CancelResult{}, &client.Error{Code: s.cancelCode}
	}
	if s.logged != nil && !bytes.Equal(s.logged[request.RequestID].Message, request.Message) {
		return client.CancelResult{}, &client.Error{Code: client.CodeRequestIDConflict}
	}
	return client.CancelResult{Receipt: s.createReceipt(request)}, nil
}

var mockKey = protocoltest.DeriveKey("payout")

func (s *mockSigner) createReceipt(request client.Request) *receipt.Receipt {
	salt := make([]byte, receipt.SaltSize)
	entry := receipt.RequestEntry{TimestampMS: s.timestampMS, PublicKey: [32]byte(mockKey[32:]), Commitment: receipt.ComputeCommitment(salt, request.Message),
		KeyID: []byte(request.KeyID), RequestID: []byte(request.RequestID), SubmitterID: []byte("s")}
	return &receipt.Receipt{
		RequestID: request.RequestID, KeyID: request.KeyID, Message: request.Message, Salt: salt,
		Signature: ed25519.Sign(mockKey, request.Message), Entry: entry.Append(nil), Proof: receipt.Proof{Checkpoint: []byte("log" + s.origin + "\n1\n")},
	}
}

func failRequests(code client.Code, ids ...string) *mockSigner {
	return &mockSigner{failRequest: func(request *client.Request, _ int) client.Code {
		for _, id := range ids {
			if request.RequestID == id {
				return code
			}
		}
		return ""
	}}
}

// fixture is a directory with a payout file whose request IDs count from 0.
type fixture struct {
	t *testing.T
	Options
}

func newFixture(t *testing.T, rowCount int) *fixture {
	directory := t.TempDir()
	f := &fixture{t, Options{InputPath: filepath.Join(directory, "payouts.csv"), OutputPath: filepath.Join(directory, "receipts.jsonl")}}
	var rows strings.Builder
	for i := range rowCount {
		fmt.Fprintf(&rows, "%d,key-0,1.00,EUR,A,\n", i)
	}
	f.writeFile(f.InputPath, header+rows.String())
	return f
}

func (f *fixture) writeFile(path, content string) {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) signFile(signer *mockSigner) error {
	f.Signer = signer
	_, err := SignFile(f.t.Context(), f.Options)
	return err
}

func (f *fixture) listReceiptIDs() (ids []string) {
	for line := range bytes.Lines(assert.RequireValue(os.ReadFile(f.OutputPath))) {
		var r receipt.Receipt
		if err := r.UnmarshalJSON(line); err != nil {
			f.t.Fatal(err)
		}
		ids = append(ids, r.RequestID)
	}
	return ids
}

func (f *fixture) checkReceiptIDs(expected string) {
	f.t.Helper()
	if ids := strings.Join(f.listReceiptIDs(), " "); ids != expected {
		f.t.Fatalf("output has receipts for %q, expected %q", ids, expected)
	}
	if files := assert.RequireValue(os.ReadDir(filepath.Dir(f.OutputPath))); len(files) != 2 {
		f.t.Fatalf("directory has %v, expected only input and output", files)
	}
}

func TestReceiptsAreInInputOrderDespiteRetries(t *testing.T) {
	const rowCount = maxBatchRows*(maxPendingBatches+2) + 1
	f := newFixture(t, rowCount)
	signer := &mockSigner{
		failCall: func(callNumber int) client.Code {
			return map[int]client.Code{1: client.CodeOverloaded, 5: client.CodeUnavailable}[callNumber]
		},
		failRequest: func(request *client.Request, attempt int) client.Code {
			if attempt == 1 && strings.HasSuffix(request.RequestID, "777") {
				return client.CodeUnavailable
			}
			return ""
		},
	}
	if err := f.signFile(signer); err != nil {
		t.Fatal(err)
	}
	ids := f.listReceiptIDs()
	for i := range rowCount {
		if len(ids) != rowCount || ids[i] != fmt.Sprint(i) {
			t.Fatalf("receipt %d of %d is for request %s", i, len(ids), ids[i])
		}
	}
	if signer.attempts["777"] != 2 || signer.attempts["778"] != 1 {
		t.Fatalf("requests 777 and 778 had %d and %d attempts, expected 2 and 1", signer.attempts["777"], signer.attempts["778"])
	}
}

func TestInvalidLastRowPreventsAllSigning(t *testing.T) {
	f, signer := newFixture(t, 3*maxBatchRows), new(mockSigner)
	f.writeFile(f.InputPath, string(assert.RequireValue(os.ReadFile(f.InputPath)))+"last,key-0,x,EUR,A,\n")
	assert.CheckErrorText(t, f.signFile(signer), "line 3002, column 3")
	if _, err := os.Stat(f.OutputPath); signer.callCount != 0 || err == nil {
		t.Fatalf("%d calls were made, or the output exists", signer.callCount)
	}
}

func TestRerunsOnlyAddReceipts(t *testing.T) {
	f := newFixture(t, 4)
	assert.CheckErrorText(t, f.signFile(failRequests(client.CodeForbidden, "0", "2")), `line 4: request_id "2" with key_id "key-0": forbidden`)
	f.checkReceiptIDs("1 3")

	f.RetryTimeout = time.Nanosecond
	err := f.signFile(failRequests(client.CodeUnavailable, "2", "3"))
	if incomplete, ok := errors.AsType[*IncompleteError](err); !ok || incomplete.Outcome != (Outcome{SignedCount: 1, AlreadySignedCount: 2, UnknownCount: 1}) {
		t.Fatalf("error is %v", err)
	}
	f.checkReceiptIDs("0 1 3")

	signer := &mockSigner{failCall: func(int) client.Code { return client.CodeUnauthenticated }}
	f.RetryTimeout = time.Hour
	assert.CheckErrorText(t, f.signFile(signer), "unauthenticated")
	f.checkReceiptIDs("0 1 3")

	if err := f.signFile(new(mockSigner)); err != nil {
		t.Fatal(err)
	}
	f.checkReceiptIDs("0 1 2 3")
}

func TestInterruptionKeepsReceivedReceipts(t *testing.T) {
	f := newFixture(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	f.Signer = &mockSigner{failRequest: func(request *client.Request, _ int) client.Code {
		if request.RequestID != "1" {
			return ""
		}
		cancel()
		return client.CodeUnavailable
	}}
	if _, err := SignFile(ctx, f.Options); !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v", err)
	}
	f.checkReceiptIDs("0 2")
}

func TestOutputWithOtherContentIsNotReplaced(t *testing.T) {
	for expected, change := range map[string]func(*fixture, *mockSigner){
		"not in the payout file":  func(f *fixture, _ *mockSigner) { f.writeFile(f.InputPath, header+"0,key-0,1,EUR,A,\n") },
		`same beneficiary as "x"`: func(f *fixture, _ *mockSigner) { f.writeFile(f.InputPath, header+"x,key-0,1,EUR,A,\n") },
		"conflicts with":          func(f *fixture, _ *mockSigner) { f.writeFile(f.InputPath, header+"0,key-0,2,EUR,A,\n") },
		"is not a receipt":        func(f *fixture, _ *mockSigner) { f.writeFile(f.OutputPath, "notes\n") },
		"is the input file":       func(f *fixture, _ *mockSigner) { f.OutputPath = f.InputPath },
		"but the gateway serves":  func(_ *fixture, signer *mockSigner) { signer.origin = "-other" },
	} {
		f, signer := newFixture(t, 2), new(mockSigner)
		if err := f.signFile(signer); err != nil {
			t.Fatal(err)
		}
		change(f, signer)
		before := assert.RequireValue(os.ReadFile(f.OutputPath))
		assert.CheckErrorText(t, f.signFile(signer), expected)
		if !bytes.Equal(assert.RequireValue(os.ReadFile(f.OutputPath)), before) {
			t.Errorf("%s: output was changed", expected)
		}
	}
}

func TestWrongReceiptIsNotWritten(t *testing.T) {
	f := newFixture(t, 1)
	assert.CheckErrorText(t, f.signFile(&mockSigner{failRequest: func(request *client.Request, _ int) client.Code {
		request.KeyID = "key-1"
		return ""
	}}), "another request_id, key_id or message")

	genesis := protocoltest.NewCluster("log").Genesis
	for i := range genesis.Parties {
		genesis.Parties[i].PublicURL = "http://127.0.0.1:1"
	}
	policy := cosign.FormatPolicy(genesis, protocoltest.GetPublicKey(protocoltest.DeriveKey("log")))
	f.Verifier = receipt.NewVerifier(assert.RequireValue(receipt.ParsePolicy(policy)))
	assert.CheckErrorText(t, f.signFile(new(mockSigner)), "receipt for line 2 is invalid")
	if _, err := os.Stat(f.OutputPath); err == nil {
		t.Fatal("output exists")
	}
}
