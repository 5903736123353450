package signing

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/payoutcases"
)

const (
	header      = "request_id,key_id,amount,currency,beneficiary,reference\n"
	britishIBAN = "GB82WEST12345698765432"
	germanIBAN  = "DE89370400440532013000"
)

func addColumns(names string) string { return strings.TrimSpace(header) + "," + names + "\n" }

// formatFile returns a file with further columns, and one row for each element of values.
func formatFile(names string, values ...string) string {
	text := addColumns(names)
	for i, value := range values {
		text += string(rune('a'+i)) + ",k,1,EUR,A,," + value + "\n"
	}
	return text
}

// newSignerWithLog returns a signer whose log has the rows of the payout file text.
func newSignerWithLog(t *testing.T, text string) *mockSigner {
	f := newFixture(t, 0)
	f.writeFile(f.InputPath, text)
	file := assert.RequireValue(payoutfile.OpenFile(t.Context(), f.InputPath, payoutfile.ReadOptions{}))
	defer file.Close()
	signer := &mockSigner{logged: map[string]client.Request{}}
	for row, err := range file.ReadRows() {
		signer.logged[row.RequestID] = assert.RequireValue(row, err).Request
	}
	return signer
}

func TestFileWithObjectionsGetsOnlyTheReceiptsOfLoggedRows(t *testing.T) {
	const uuid = "0f3a7c1e-52bb-4d8a-a1c7-9e2d4b60f5e8"
	const ids = "NOTPROVIDED " + uuid + " {" + uuid + "}"
	logged := "USD payouts\n" + header + strings.ReplaceAll(ids+" ", " ", ",k,1,EUR,A,\n")
	f, signer := newFixture(t, 0), newSignerWithLog(t, header)
	f.writeFile(f.InputPath, logged)
	assert.CheckErrorText(t, f.signFile(signer), "the file is ambiguous")
	if _, err := os.Stat(f.OutputPath); signer.callCount != 0 || err == nil {
		t.Fatalf("%d calls were made for a new file, or the output exists", signer.callCount)
	}

	signer = newSignerWithLog(t, logged)
	assert.RequireNoError(t, f.signFile(signer))
	f.checkReceiptIDs(ids)

	// A whole batch of new rows precedes the logged ones.
	f = newFixture(t, maxBatchRows)
	_, rows, _ := strings.Cut(logged, header)
	f.writeFile(f.InputPath, string(assert.RequireValue(os.ReadFile(f.InputPath)))+rows)
	err := f.signFile(signer)
	assert.CheckErrorText(t, err, "receipts of the 3 rows that were signed earlier")
	assert.CheckErrorText(t, err, "marks a missing value")
	f.checkReceiptIDs(ids)
	if len(signer.attempts) != 3 {
		t.Errorf("%d IDs were sent, expected only the 3 logged ones", len(signer.attempts))
	}
}

func TestLoggedRowBehindNewRowsGetsItsReceiptInSpiteOfATitle(t *testing.T) {
	const loggedRow = "logged,k,1,EUR,A,\n"
	f := newFixture(t, maxBatchRows+1)
	f.writeFile(f.InputPath, "USD payouts\n"+string(assert.RequireValue(os.ReadFile(f.InputPath)))+loggedRow)
	assert.CheckErrorText(t, f.signFile(newSignerWithLog(t, header+loggedRow)), "the file is ambiguous")
	f.checkReceiptIDs("logged")
}

func TestRefusalSaysIfEarlierReceiptsAreUnknown(t *testing.T) {
	f := newFixture(t, 0)
	f.RetryTimeout = time.Millisecond
	f.writeFile(f.InputPath, header+"NOTPROVIDED,k,1,EUR,A,\n")
	err := f.signFile(&mockSigner{lookupCode: client.CodeUnavailable})
	assert.CheckErrorText(t, err, "unknown whether rows were signed earlier")
	assert.CheckErrorText(t, err, "marks a missing value")
	_, err = PrintMessages(t.Context(), f.InputPath, payoutfile.ReadOptions{}, io.Discard)
	assert.CheckErrorText(t, err, "marks a missing value")
}

func TestExpiredRowGetsReceiptOnlyIfLogged(t *testing.T) {
	f, signer := newFixture(t, 0), newSignerWithLog(t, formatFile("pay_by", "2020-01-01"))
	f.writeFile(f.InputPath, formatFile("pay_by", "2020-01-01", "2020-01-01", "2999-01-01"))
	assert.CheckErrorText(t, f.signFile(signer), `line 3: request_id "b" with key_id "k": invalid_request: pay_by date 2020-01-01 has passed`)
	f.checkReceiptIDs("a c")
	if signer.attempts["b"] != 0 {
		t.Error("the expired row was sent, and has used up its ID")
	}
	_, err := PrintMessages(t.Context(), f.InputPath, payoutfile.ReadOptions{}, io.Discard)
	assert.CheckErrorText(t, err, "line 3: pay_by date 2020-01-01 has passed")
}

func TestFailedLookupLeavesOnlyItsRowUnsent(t *testing.T) {
	f, signer := newFixture(t, 0), &mockSigner{lookupCode: client.CodeUnavailable}
	f.RetryTimeout = time.Millisecond
	f.writeFile(f.InputPath, formatFile("executing_bank,replaces", "B1,archived", "B1,"))
	assert.CheckErrorText(t, f.signFile(signer), "1 signed, 0 already signed, 0 refused, 0 unknown, 1 unsent")
	if len(signer.attempts) != 1 || signer.attempts["b"] != 1 {
		t.Errorf("attempts are %v, expected only one for the row b", signer.attempts)
	}
}

func TestReplacementCarriesFirstReceiptOrIsNotSent(t *testing.T) {
	const columns = "executing_bank,replaces"
	f := newFixture(t, 0)
	signer := newSignerWithLog(t, addColumns(columns)+"first,k,1,EUR,A,,B1,\nsecond,k,1,EUR,A,,B1,first\nother-key,k2,1,EUR,A,,B1,\n")
	f.writeFile(f.InputPath, formatFile(columns, "B1,first", "B1,second", "B1,other-key", "B2,first", "B1,absent"))
	err := f.signFile(signer)
	for _, expected := range []string{"is itself a replacement", `the first payout has "k2"`, `executing_bank "B1"`, "not_found"} {
		assert.CheckErrorText(t, err, expected)
	}
	f.checkReceiptIDs("a")
	if len(signer.attempts) != 1 {
		t.Errorf("attempts are %v, expected only one for the row a", signer.attempts)
	}

	// A rerun restores the field in a receipt that lacks it.
	line := assert.RequireValue(os.ReadFile(f.OutputPath))
	var signed receipt.Receipt
	assert.RequireNoError(t, signed.UnmarshalJSON(line))
	if signed.Replaced == nil || signed.Replaced.RequestID != "first" {
		t.Fatalf("replaced is %+v, expected the receipt of the first payout", signed.Replaced)
	}
	signed.Replaced, signer.logged["a"] = nil, client.Request{RequestID: "a"}
	f.writeFile(f.OutputPath, string(signed.AppendJSON(nil)))
	assert.CheckErrorText(t, f.signFile(signer), "1 signed")
	if !bytes.Equal(assert.RequireValue(os.ReadFile(f.OutputPath)), line) {
		t.Error("the rerun did not add the field replaced")
	}
}

func TestReplacementOfAnotherPayeesPayoutIsNotSent(t *testing.T) {
	columns := addColumns("account,replaces")
	const otherPayeeRow = "d,k,2,EUR,Merchant 12,Week 2," + britishIBAN + ",first\n"
	firstRow := "first,k,1,EUR,Merchant 1,Week 2," + germanIBAN + ",\n"
	f, signer := newFixture(t, 0), newSignerWithLog(t, columns+firstRow)
	f.writeFile(f.InputPath, columns+"a,k,2,EUR,MERCHANT 1,,"+britishIBAN+",first\nb,k,2,EUR,Renamed,,"+germanIBAN+",first\nc,k,1,EUR,Merchant 2,Week 2,"+britishIBAN+",first\n"+otherPayeeRow)
	assert.CheckErrorText(t, f.signFile(signer), `beneficiary "Merchant 1"`)
	f.checkReceiptIDs("a b")
	if signer.attempts["c"]+signer.attempts["d"] != 0 {
		t.Error("a row was sent, and has used up its ID")
	}

	f = newFixture(t, 0)
	f.writeFile(f.InputPath, columns+otherPayeeRow)
	f.AcceptedValues = []string{"first"}
	assert.RequireNoError(t, f.signFile(signer))

	// A row that is already logged needs no option for its receipt and the field replaced.
	f = newFixture(t, 0)
	f.writeFile(f.InputPath, columns+otherPayeeRow)
	assert.RequireNoError(t, f.signFile(newSignerWithLog(t, columns+firstRow+otherPayeeRow)))
}

func TestConflictNamesTheComparison(t *testing.T) {
	assert.CheckErrorText(t, newFixture(t, 1).signFile(failRequests(client.CodeRequestIDConflict, "0")), "`custody cancel --expected FILE REQUEST_ID` shows the difference")
}

func TestConflictPermitsANewIDOnlyAsTheDecisionTableDoes(t *testing.T) {
	assert.CheckErrorText(t, newFixture(t, 1).signFile(failRequests(client.CodeRequestIDConflict, "0")), "Do not give these rows new request IDs")
}

func TestVoidRowIsReportedAndKeepsItsReceipt(t *testing.T) {
	f := newFixture(t, 2)
	f.FetchVoids = func(context.Context) (governance.Voids, error) { return governance.Voids{{SubmitterID: "s"}}, nil }
	// The second run finds the receipts in its output file.
	for range 2 {
		assert.CheckErrorText(t, f.signFile(new(mockSigner)), `line 3: request_id "1" is void`)
		assert.CheckErrorText(t, f.signFile(new(mockSigner)), "omit any that you have already reissued or withdrawn")
		f.checkReceiptIDs("0 1")
	}
}

func TestUnknownVoidsFailTheRunAndKeepItsReceipts(t *testing.T) {
	f := newFixture(t, 2)
	f.FetchVoids = func(context.Context) (governance.Voids, error) { return nil, io.EOF }
	for range 2 {
		assert.CheckErrorText(t, f.signFile(new(mockSigner)), "unknown whether they are void")
		f.checkReceiptIDs("0 1")
	}
	f.FetchVoids = nil
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
}

// The timestamps stand for a local clock that is right, behind or ahead.
func TestVoidDuringTheRunIsReportedWhateverTheClock(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		const rowCount = maxBatchRows*maxPendingBatches + 1
		f, signer := newFixture(t, rowCount), &mockSigner{timestampMS: uint64(time.Now().Add(offset).UnixMilli())}
		f.FetchVoids = func(context.Context) (governance.Voids, error) {
			signer.mutex.Lock()
			defer signer.mutex.Unlock()
			if len(signer.attempts) < rowCount {
				return nil, nil
			}
			return governance.Voids{{SubmitterID: "s", SinceMS: signer.timestampMS}}, nil
		}
		assert.CheckErrorText(t, f.signFile(signer), fmt.Sprint(rowCount, " rows have a receipt but are void"))
	}
}

func TestVoidOfAnotherSubmitterOrTimeIsNoError(t *testing.T) {
	f := newFixture(t, 2)
	f.FetchVoids = func(context.Context) (governance.Voids, error) {
		return governance.Voids{{SubmitterID: "other"}, {SubmitterID: "s", SinceMS: 8}}, nil
	}
	assert.RequireNoError(t, f.signFile(&mockSigner{timestampMS: 7}))
}

func TestVoidCheckRetriesAnOverloadedGateway(t *testing.T) {
	f, callCount := newFixture(t, 1), 0
	f.FetchVoids = func(context.Context) (governance.Voids, error) {
		if callCount++; callCount == 1 {
			return nil, &client.Error{Code: client.CodeOverloaded}
		}
		return nil, nil
	}
	assert.RequireNoError(t, f.signFile(new(mockSigner)))
}

func TestLoggedReplacementOfAnArchivedPayoutCountsAsSigned(t *testing.T) {
	text := formatFile("replaces", "first", "first")
	f, signer := newFixture(t, 0), newSignerWithLog(t, formatFile("replaces", "first"))
	signer.archivedID = "first"
	f.writeFile(f.InputPath, text)
	err := f.signFile(signer)
	checkOutcome(t, err, Outcome{SignedCount: 1, RefusedCount: 1})
	assert.CheckErrorText(t, err, "1 replacements are signed")
	f.checkReceiptIDs("a")

	// The remedy that the error names completes the row.
	var signed receipt.Receipt
	assert.RequireNoError(t, signed.UnmarshalJSON(assert.RequireValue(os.ReadFile(f.OutputPath))))
	signed.Replaced = signer.createReceipt(newSignerWithLog(t, header+"first,k,1,EUR,A,\n").logged["first"])
	f.writeFile(f.InputPath, formatFile("replaces", "first"))
	f.writeFile(f.OutputPath, string(signed.AppendJSON(nil)))
	assert.RequireNoError(t, f.signFile(signer))
}

func TestOutputSuppliesAnArchivedFirstPayout(t *testing.T) {
	// The lookup of the first row identifies the log.
	f, signer := newFixture(t, 0), newSignerWithLog(t, formatFile("replaces", "", ""))
	signer.archivedID = "b"
	f.writeFile(f.InputPath, formatFile("replaces", "", "", "b"))
	checkOutcome(t, f.signFile(signer), Outcome{SignedCount: 2, RefusedCount: 1})
	assert.RequireNoError(t, f.signFile(signer))
	f.checkReceiptIDs("a b c")

	// The saved receipt gets the checks of a fetched one.
	f.writeFile(f.InputPath, formatFile("replaces", "", "", "b")+"d,k,1,EUR,Other,,b\n")
	assert.CheckErrorText(t, f.signFile(signer), "may belong to another debt")
}

func TestArchivedRowsNeedOnlyThePolicy(t *testing.T) {
	f, archived := newFixture(t, 0), &mockSigner{lookupCode: client.CodeArchived}
	f.writeFile(f.InputPath, formatFile("pay_by", "2020-01-01"))
	assert.RequireNoError(t, f.signFile(archived))
	assert.CheckErrorText(t, f.signFile(archived), "set --policy to verify its receipts")
}

func TestRowWithoutASchemeIsSentToAnArchivedIDOnlyIfThatHasItsMessage(t *testing.T) {
	expired := formatFile("pay_by", "2020-01-01")
	for _, text := range []string{expired, "USD payouts\n" + formatFile("pay_by", "")} {
		for _, c := range []struct {
			isPrivate    bool
			cancelCode   client.Code
			expectedText string
		}{
			{isPrivate: true, expectedText: "request_id_conflict"},
			{isPrivate: true, cancelCode: client.CodeForbidden, expectedText: "would have shown its payee"},
			{isPrivate: true, cancelCode: client.CodeUnavailable, expectedText: "unavailable"},
			{},
		} {
			f, signer := newFixture(t, 0), newSignerWithLog(t, text)
			f.RetryTimeout, signer.archivedID, signer.cancelCode = time.Millisecond, "a", c.cancelCode
			f.writeFile(f.InputPath, text)
			if c.isPrivate {
				signer.logged["a"] = client.Request{RequestID: "a", Message: []byte(payoutcases.Record)}
			}
			err := f.signFile(signer)
			if !c.isPrivate {
				f.checkReceiptIDs("a")
				continue
			}
			assert.CheckErrorText(t, err, c.expectedText)
			if signer.callCount > 0 {
				t.Errorf("%+v: the row of %q was sent", c, text)
			}
		}
	}
}
