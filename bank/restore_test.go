package bank

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func (b *testBank) acceptWithOptions(options AcceptOptions, receipts ...*receipt.Receipt) (result *Result, err error) {
	err = b.useLedger(func(ledger *Ledger) (err error) {
		result, err = ledger.Accept(b.t.Context(), bytes.NewReader(formatReceipts(receipts...)), addHistory(ledger, options))
		return err
	})
	return result, err
}

func TestSuccessorKeepsImportAndBatchNumbers(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys, "imported")
	receipts := []*receipt.Receipt{lost.signPayout("imported"), lost.signPayout("a"), lost.signPayout("b"), lost.signPayout("c")}
	lost.checkOutcome(receipts[1], accepted)
	backup := lost.copyLedger()
	lost.checkOutcome(receipts[2], accepted)

	b := &testBank{lost.service, t, filepath.Join(t.TempDir(), "ledger")}
	config := Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys), Booked: strings.NewReader("\n"), LastBatch: 2, HistoryHash: lost.getHistoryHash(2)}
	assert.CheckErrorText(t, b.createFromConfig(&config), "already paid, or the statement")
	config.Paid = strings.NewReader("imported")
	assert.CheckErrorText(t, b.createFromConfig(&config), "expected the lines of batches 1 to 2")
	config.Paid, config.Booked = strings.NewReader("imported"), strings.NewReader("a\nb")
	assert.CheckErrorText(t, b.createFromConfig(&config), "line 1 is not a payout message")
	config.Paid, config.Booked, config.LastBatch = strings.NewReader("imported"), strings.NewReader(fmt.Sprintf("%s\n%s", receipts[1].Message, receipts[2].Message)), 0
	assert.CheckErrorText(t, b.createFromConfig(&config), "needs both")
	config.LastBatch = 2
	assert.RequireNoError(t, b.createFromConfig(&config))

	_, _, err := b.acceptFile(0, nil)
	assert.CheckErrorText(t, err, "expected 2 or more")
	decisions, result, err := b.acceptFile(2, formatReceipts(receipts...))
	if err != nil || result.AcceptedCount != 1 || len(result.Batches) != 1 || result.Batches[0] != (Batch{3, filepath.Join(b.directory, "batches", "3.jsonl"), 1}) {
		t.Fatalf("decisions are %+v, the result %+v and the error %v, expected only payout c in batch 3", decisions, result, err)
	}
	assert.RequireNoError(t, os.RemoveAll(filepath.Join(b.directory, indexDirectoryName)))
	decisions, result, err = b.acceptFile(3, formatReceipts(receipts[3], b.signReplacement("r", receipts[3])))
	if err != nil || len(result.Batches) != 0 || decisions[0].Batch != 3 || !strings.Contains(describeOutcome(decisions[1]), "in batch 3") {
		t.Fatalf("decisions are %+v, the result %+v and the error %v, expected both to name batch 3", decisions, result, err)
	}
	if _, _, err := backup.acceptFile(3, formatReceipts(receipts...)); !errors.Is(err, ErrDamaged) {
		t.Errorf("error of the lost ledger's backup is %v, expected ErrDamaged", err)
	}
}

func TestHashRevealsBackupWithAnotherLastBatch(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	backup, booked := b.copyLedger(), b.signPayout("booked")
	backup.checkOutcome(b.signPayout("never booked"), accepted)
	b.checkOutcome(booked, accepted)
	options := AcceptOptions{LastBatch: 1, HistoryHash: strings.ToUpper(b.getHistoryHash(1))}
	assert.RequireValue(b.acceptWithOptions(options, booked))
	_, err := b.acceptWithOptions(AcceptOptions{LastBatch: 1, HistoryHash: options.HistoryHash + "  1.jsonl"})
	assert.CheckErrorText(t, err, "expected 64 hexadecimal digits")
	if _, err := backup.acceptWithOptions(options, booked); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected ErrDamaged", err)
	}
}

func TestBackupFromBeforeKeyMoveDoesNotRun(t *testing.T) {
	const openPeriod = "key-0 sole 2040-01-01T00:00:00Z"
	path := filepath.Join(t.TempDir(), "keys.txt")
	writeKeys := func(text string) *KeyList {
		assert.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		keys := parseKeys(text)
		keys.Path = path
		return keys
	}
	b := &testBank{newService(t), t, filepath.Join(t.TempDir(), "ledger")}
	assert.RequireNoError(t, b.createFromConfig(&Config{Bank: ownBank, Policy: b.Policy, Keys: writeKeys(openPeriod), HasNoEarlierPayments: true}))
	for _, unrelated := range []string{"key-9", "no key list"} {
		assert.RequireNoError(t, os.WriteFile(path, []byte(unrelated), 0o600))
		b.checkOutcome(b.signPayout(unrelated), accepted)
	}

	moved, unnamed := writeKeys(openPeriod+" "+b.now.Format(time.RFC3339)), b.signPayout("a", setBank(""))
	_, err := b.acceptWithOptions(AcceptOptions{}, unnamed)
	assert.CheckErrorText(t, err, `ends the sole period of key "key-0"`)
	assert.RequireNoError(t, os.Remove(path))
	_, err = b.acceptWithOptions(AcceptOptions{Keys: moved}, unnamed)
	assert.CheckErrorText(t, err, "another key list")
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error { return ledger.SetKeys(moved) }))
	if result := assert.RequireValue(b.acceptWithOptions(AcceptOptions{Keys: moved}, unnamed)); result.RejectedCount != 1 {
		t.Errorf("result is %+v, expected a rejection", result)
	}
}

func TestRepeatedReturnKeepsItsReplacement(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	first := b.signPayout("first")
	b.checkOutcome(first, accepted)
	backup, early := b.copyLedger(), b.signReplacement("early", first)
	logSize := assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, "first"))
	late := b.signReplacement("late", first)

	_, err := backup.returnWithOptions(0, ReturnOptions{LogSize: logSize + 2}, "first")
	assert.CheckErrorText(t, err, "the log has only")
	assert.RequireValue(backup.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "first"))
	backup.checkOutcomes([]*receipt.Receipt{early, late}, "before the return", accepted)
}

// Commit 97c0637 wrote the ledger. It imported "imported", "42" and "instead", which replaces
// "unpaid". It recorded the return of "returned" a minute after startTime, and that of "twice-a"
// with a slow clock, after which it also accepted that payout's first one, "twice".
func TestLedgerOfVersion1OpensWhole(t *testing.T) {
	b := (&testBank{newService(t), t, filepath.Join("testdata", "ledger-v1")}).copyLedger()
	returned, twice := b.signPayout("returned"), b.signPayout("twice")
	early := b.signReplacement("early", returned)
	b.now = startTime.Add(time.Hour)
	for range 2 {
		b.checkOutcomes([]*receipt.Receipt{
			b.signPayout("imported"), b.signPayout("paid"), returned, b.signPayout("unpaid"), early, b.signReplacement("twice-b", twice), b.signAs("thief", "void"),
		}, earlier, earlier, earlier, `payout "instead"`, "before the return", `payout "twice" of the same family is accepted in batch 4`, "is void")
		assert.RequireValue(b.recordReturn("last")) // The journal then has the current version.
	}
	b.checkOutcomes([]*receipt.Receipt{b.signReplacement("late", returned), b.signPayout("sole", setKey("key-7"), setBank(""))}, accepted, accepted)
	b.checkPaidIDs("paid returned twice-a twice last late sole")
}

func TestHashRevealsBackupWithAnotherRefusal(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	backup, refused, later := b.copyLedger(), b.signPayout("refused"), b.signPayout("later")
	assert.RequireValue(backup.recordRefusals(0, b.signPayout("never booked")))
	assert.RequireValue(b.recordRefusals(0, refused))
	b.checkOutcome(later, accepted)
	backup.checkOutcome(later, accepted)
	for lastBatch := 1; lastBatch <= 2; lastBatch++ {
		if _, err := backup.acceptWithOptions(AcceptOptions{LastBatch: lastBatch, HistoryHash: b.getHistoryHash(lastBatch)}, refused); !errors.Is(err, ErrDamaged) {
			t.Errorf("error with last batch %d is %v, expected ErrDamaged", lastBatch, err)
		}
	}
}

func TestSolePeriodOfPaidPayoutCannotBeGivenUp(t *testing.T) {
	const openPeriod = "key-0 sole 2040-01-01T00:00:00Z"
	b := newService(t).createBank(t, ownBank, openPeriod)
	paid := b.signPayout("a", setBank(""))
	b.checkOutcome(paid, accepted)
	successor := &testBank{b.service, t, filepath.Join(t.TempDir(), "ledger")}
	assert.RequireNoError(t, successor.createFromConfig(&Config{
		Bank: ownBank, Policy: b.Policy, Keys: parseKeys(openPeriod), HasNoEarlierPayments: true, Booked: bytes.NewReader(paid.Message), LastBatch: 1, HistoryHash: b.getHistoryHash(1),
	}))
	// Version 1 records no log times.
	version1 := b.copyLedger()
	assert.RequireNoError(t, version1.useLedger(func(ledger *Ledger) error {
		text := regexp.MustCompile(`,"(sole_\w+|payout_sum)":"[^"]+"`).ReplaceAll(ledger.text, nil)
		return durable.WriteDocument(filepath.Join(version1.directory, journalName), durable.Format{Magic: journalFormat.Magic, Version: 1}, text)
	}))
	for _, payer := range []*testBank{b, successor, version1} {
		for _, keys := range []string{"key-0", openPeriod + " 2040-03-01T00:00:00Z", "key-0 sole 2040-03-02T00:00:00Z"} {
			assert.CheckErrorText(t, payer.setKeys(keys), `"key-0" cannot end`)
		}
		assert.RequireNoError(t, payer.setKeys(openPeriod+" 2040-03-02T00:00:00Z"))
	}
	assert.RequireNoError(t, b.setKeys("key-0 sole 2040-03-01T00:00:00Z 2040-03-02T00:00:00Z"))
}

// A program that knows only version 1 fails on a run of version 2 under a name that it can parse.
func TestRebuiltIndexHasNoNameOfVersion1(t *testing.T) {
	b := (&testBank{newService(t), t, filepath.Join("testdata", "ledger-v1")}).copyLedger()
	assert.RequireNoError(t, b.useLedger((*Ledger).updateIndex))
	files := assert.RequireValue(os.ReadDir(filepath.Join(b.directory, indexDirectoryName)))
	if len(files) != 1 {
		t.Fatalf("the index has %d files, expected 1", len(files))
	}
	if _, err := fmt.Sscanf(files[0].Name(), "%d-%d-%x.run", new(int), new(int), new([]byte)); err == nil {
		t.Errorf("%s is a name of version 1", files[0].Name())
	}
}
