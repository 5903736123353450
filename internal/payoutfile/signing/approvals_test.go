package signing

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// mockBatchReader fails a whole batch with batchCode, unless that is empty. In a batch, the ID overloadedID is overloaded.
type mockBatchReader struct {
	*mockSigner
	batchCode               client.Code
	overloadedID            string
	batchCount, singleCount atomic.Int64
}

func (r *mockBatchReader) GetReceipt(ctx context.Context, requestID string) (*receipt.Receipt, error) {
	r.singleCount.Add(1)
	return r.mockSigner.GetReceipt(ctx, requestID)
}

func (r *mockBatchReader) GetReceipts(ctx context.Context, requestIDs []string) (results []client.Result, _ error) {
	r.batchCount.Add(1)
	if r.batchCode != "" {
		return nil, &client.Error{Code: r.batchCode}
	}
	for _, requestID := range requestIDs {
		signed, err := r.mockSigner.GetReceipt(ctx, requestID)
		if requestID == r.overloadedID {
			signed, err = nil, &client.Error{Code: client.CodeOverloaded}
		}
		results = append(results, client.Result{Receipt: signed, Err: client.AsError(err)})
	}
	return results, nil
}

func TestApprovalRequestLooksUpItsRowsInBatches(t *testing.T) {
	f := newFixture(t, 10_002)
	reader := &mockBatchReader{mockSigner: newSignerWithLog(t, header+"1500,k,2,EUR,A,\n10001,k,2,EUR,A,\n"), overloadedID: "1500"}
	f.Signer = reader
	_, err := WriteApprovalRequest(t.Context(), f.Options, func(context.Context) (protocol.Digest, error) { return protocol.Digest{1}, nil })
	for _, requestID := range []string{"1500", "10001"} {
		assert.CheckErrorText(t, err, `"`+requestID+`" with key_id "key-0": request_id_conflict`)
	}
	if batchCount, singleCount := reader.batchCount.Load(), reader.singleCount.Load(); batchCount != 2 || singleCount != 1 {
		t.Errorf("the rows took %d batches and %d single lookups, expected 2 and 1", batchCount, singleCount)
	}
}

func TestApprovalRequestRefusesWhatSigningRefuses(t *testing.T) {
	const logged = "first,k,1,EUR,Ann,,\n"
	columns := addColumns("replaces")
	for name, c := range map[string]struct {
		rows, acceptedValue, expectedText string
		lookupCode                        client.Code
	}{
		"new, logged and replacing rows": {rows: logged + "a,k,1,EUR,Bob,,\nb,k,1,EUR,Ann,,first\n"},
		"token without lookups":          {rows: "a,k,1,EUR,Bob,,\n", lookupCode: client.CodeForbidden},
		"accepted other payee":           {rows: "a,k,1,EUR,Bob,,first\n", acceptedValue: "first"},
		"other payee":                    {rows: logged + "a,k,1,EUR,Bob,,first\n", expectedText: "may belong to another debt"},
		"unlogged first payout":          {rows: "a,k,1,EUR,Ann,,frist\n", expectedText: `replaces is "frist"`},
		"other key":                      {rows: "a,other,1,EUR,Ann,,first\n", expectedText: `replaces is "first"`},
		"cancelled":                      {rows: "a,k,1,EUR,Bob,,\n", lookupCode: client.CodeCancelled, expectedText: `line 2: request_id "a" with key_id "k": cancelled`},
		"conflict":                       {rows: "first,k,2,EUR,Ann,,\n", expectedText: "logged with another payout"},
		"archived first payout":          {rows: "a,k,1,EUR,Ann,,archived\n"},
		"failed lookup":                  {rows: "a,k,1,EUR,Bob,,\n", lookupCode: client.CodeUnavailable, expectedText: "look up the rows"},
	} {
		for route, batchCode := range map[string]client.Code{"single lookups": "", "batch": "", "older gateway": client.CodeUnknownRoute} {
			t.Run(name+"/"+route, func(t *testing.T) {
				f, signer := newFixture(t, 0), newSignerWithLog(t, columns+logged)
				f.Signer, f.RetryTimeout, f.AcceptedValues, signer.lookupCode = signer, time.Millisecond, []string{c.acceptedValue}, c.lookupCode
				signer.archivedID = "archived"
				if route != "single lookups" {
					f.Signer = &mockBatchReader{mockSigner: signer, batchCode: batchCode}
				}
				f.writeFile(f.InputPath, columns+c.rows)
				_, err := WriteApprovalRequest(t.Context(), f.Options, func(context.Context) (protocol.Digest, error) { return protocol.Digest{1}, nil })
				if c.expectedText == "" {
					assert.RequireNoError(t, err)
				} else {
					assert.CheckErrorText(t, err, c.expectedText)
				}
				if _, statErr := os.Stat(f.OutputPath); (statErr == nil) != (c.expectedText == "") || signer.callCount > 0 {
					t.Errorf("the request file has the status %v, and the signer has had %d calls", statErr, signer.callCount)
				}
			})
		}
	}
}
