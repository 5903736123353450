package signing

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/test/assert"
)

func checkOutcome(t *testing.T, err error, expected Outcome) {
	t.Helper()
	if incomplete, ok := errors.AsType[*IncompleteError](err); !ok || incomplete.Outcome != expected {
		t.Errorf("error is %.300v, expected %s", err, expected)
	}
}

func TestInterruptedRunCountsEverySentRow(t *testing.T) {
	const rowCount = maxBatchRows * (maxPendingBatches + 2)
	f := newFixture(t, rowCount)
	ctx, cancel := context.WithCancel(t.Context())
	signer := &mockSigner{failCall: func(int) client.Code { cancel(); return "" }}
	f.Signer = signer
	_, err := SignFile(ctx, f.Options)
	checkOutcome(t, err, Outcome{SignedCount: len(signer.attempts), UnsentCount: rowCount - len(signer.attempts)})
	if count := len(f.listReceiptIDs()); count != len(signer.attempts) {
		t.Errorf("output has %d receipts, expected %d", count, len(signer.attempts))
	}
}

func TestOutcomeDependsOnEveryAttempt(t *testing.T) {
	for codes, expected := range map[[2]client.Code]Outcome{
		{client.CodeOverloaded, client.CodeOverloaded}:  {UnsentCount: 1},
		{client.CodeOverloaded, client.CodeForbidden}:   {RefusedCount: 1},
		{client.CodeUnavailable, client.CodeOverloaded}: {UnknownCount: 1},
		{client.CodeUnavailable, client.CodeForbidden}:  {UnknownCount: 1},
		{client.CodeUnavailable, client.CodeCancelled}:  {RefusedCount: 1},
	} {
		f := newFixture(t, 1)
		ctx, cancel := context.WithCancel(t.Context())
		f.RetryTimeout, f.Signer = time.Hour, &mockSigner{failRequest: func(_ *client.Request, attempt int) client.Code {
			if attempt == len(codes) {
				cancel()
			}
			return codes[attempt-1]
		}}
		_, err := SignFile(ctx, f.Options)
		checkOutcome(t, err, expected)
	}
}

func TestHintIsSpecificToTheRefusal(t *testing.T) {
	for code, expected := range map[client.Code]string{
		client.CodeRequestIDConflict: "Do not give these rows new request IDs",
		client.CodeCancelled:         "leave its replaces as it is",
		client.CodeApprovalRequired:  "--request-approval",
		client.CodeLimitExceeded:     "raised the limit",
		client.CodeForbidden:         "freeze",
		client.CodeUnknownKey:        "create that key",
		client.CodeInvalidRequest:    "Remove the cause",
	} {
		err := newFixture(t, 3).signFile(failRequests(code, "0", "2"))
		assert.CheckErrorText(t, err, "\nrows with "+string(code)+": 2\n")
		assert.CheckErrorText(t, err, expected)
		if hintCount := strings.Count(err.Error(), "\nrows "); hintCount != 1 {
			t.Errorf("error for %s has %d hints, expected 1: %v", code, hintCount, err)
		}
		if advisesNewID := strings.Contains(err.Error(), "give it a new request_id"); advisesNewID != (code == client.CodeCancelled) {
			t.Errorf("error for %s advises a new ID: %t, expected that only for a cancelled ID: %v", code, advisesNewID, err)
		}
	}
}

func TestTooLargeBatchIsSplit(t *testing.T) {
	f := newFixture(t, 7)
	assert.RequireNoError(t, f.signFile(&mockSigner{maxRows: 2}))
	f.checkReceiptIDs("0 1 2 3 4 5 6")
}

func TestRerunSendsOnlyRowsWithoutIntactReceipt(t *testing.T) {
	f, signer := newFixture(t, 3), new(mockSigner)
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
	intact := assert.RequireValue(os.ReadFile(f.OutputPath))
	f.writeFile(f.OutputPath, string(bytes.Replace(intact, []byte(`"salt":"A`), []byte(`"salt":"B`), 1)))
	assert.RequireNoError(t, f.signFile(signer))
	if len(signer.attempts) != 1 || !bytes.Equal(assert.RequireValue(os.ReadFile(f.OutputPath)), intact) {
		t.Fatalf("rerun sent %v, expected only request 0 and a repaired output", signer.attempts)
	}
}
