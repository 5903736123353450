package bank

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// checkBatchIsWithheld requires that no call hands over batch 1.
func (b *testBank) checkBatchIsWithheld(expectedText string, unpaid *receipt.Receipt) {
	b.t.Helper()
	_, acceptErr := b.acceptExactly(AcceptOptions{}, unpaid)
	assert.CheckErrorText(b.t, acceptErr, expectedText)
	_, refuseErr := b.recordRefusals(0, unpaid)
	output, exportErr := b.exportBatch(1)
	listErr := b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.ListBatches(0)
		return err
	})
	for _, err := range []error{acceptErr, refuseErr, exportErr, listErr} {
		if !errors.Is(err, ErrStoppedPayouts) || len(output) > 0 {
			b.t.Errorf("error is %v and the export has %d bytes, expected ErrStoppedPayouts and none", err, len(output))
		}
	}
}

func TestStoppedPayoutOfUnbookedBatchIsOmitted(t *testing.T) {
	for _, reason := range []string{"returned", "void"} {
		t.Run(reason, func(t *testing.T) {
			b := createExportingBank(t)
			setScheme := setDebtor(isotest.DebtorIBAN)
			receipts := []*receipt.Receipt{b.signAs("stolen", "before", setScheme), b.signAs("stolen", "stopped", setScheme), b.signPayout("after", setScheme)}
			ids := b.acceptAndExport(1, receipts...)
			batchPath, historyHash := filepath.Join(b.directory, batchDirectoryName, "1.jsonl"), b.getHistoryHash(1)
			if reason == "void" {
				b.voidPayouts("stolen", parseLogTime(receipts[1]))
			} else {
				assert.RequireValue(b.recordReturn("stopped"))
				assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
					numbers, err := ledger.ListBatchesWithReturns()
					if !slices.Equal(numbers, []int{1}) {
						t.Errorf("the batches with returns are %v, expected 1", numbers)
					}
					return err
				}))
			}
			b.checkBatchIsWithheld(`in batch 1, "stopped" is `+reason+";", b.signReplacement("early", receipts[1], setScheme))

			// The statement is needed once.
			for _, options := range []AcceptOptions{{UnbookedBatches: []int{1}}, {}} {
				batches := assert.RequireValue(b.acceptExactly(options, receipts...)).Batches
				if len(batches) != 1 || batches[0].PayoutCount != 2 || string(assert.RequireValue(os.ReadFile(batches[0].Path))) != formatRecords(receipts[0], receipts[2]) {
					t.Fatalf("batches are %+v, expected batch 1 without the stopped payout", batches)
				}
				if actual := b.listExportedIDs(1); !slices.Equal(actual, []exportedIDs{ids[0], ids[2]}) {
					t.Errorf("the export has %q, expected the first and last of %q", actual, ids)
				}
			}
			if string(assert.RequireValue(os.ReadFile(batchPath))) != formatRecords(receipts...) || b.getHistoryHash(1) != historyHash {
				t.Error("the omission has changed batch 1 or its hash")
			}

			replacement := b.signReplacement("replacement", receipts[1], setScheme)
			decisions, _, err := b.acceptFile(1, formatReceipts(receipts[0], receipts[1], replacement))
			if err != nil || decisions[0].IsReturned || !decisions[1].IsReturned || decisions[2].Verdict != Accepted {
				t.Errorf("decisions are %+v and the error is %v, expected only the second returned, and the third accepted", decisions, err)
			}
			if actual := b.listExportedIDs(1); len(actual) != 2 {
				t.Errorf("after the booking, the export has %q, expected 2 payouts", actual)
			}

			// A successor needs the omitted line, and so never pays it.
			config := Config{Keys: parseKeys("key-0 debits " + isotest.DebtorIBAN), Booked: strings.NewReader(formatRecords(receipts[0], receipts[2])), LastBatch: 1, HistoryHash: historyHash}
			_, err = b.createSuccessorWith(t, config)
			assert.CheckErrorText(t, err, "the payouts that it omitted")
			config.Booked = strings.NewReader(formatRecords(receipts...))
			assert.RequireValue(b.createSuccessorWith(t, config)).checkOutcome(receipts[1], earlier)
		})
	}
}

func TestBookedPayoutIsNeverOmitted(t *testing.T) {
	b := createExportingBank(t)
	paid := b.signWithEndToEndID("paid", "")
	b.acceptAndExport(1, paid)
	original := assert.RequireValue(b.exportBatch(1))
	b.voidPayouts("backend", startTime)
	replacement := b.signAs("next", "replacement", func(p *receipt.Payout) { p.Replaces = "paid" })
	replacement.Replaced = paid
	b.checkOutcome(replacement, nameMember("paid"))
	for _, options := range []AcceptOptions{{}, {UnbookedBatches: []int{1}}} {
		_, err := b.acceptExactly(options, replacement)
		assert.CheckErrorText(t, err, "batch 1 is booked")
	}
	_, err := b.acceptWithOptions(AcceptOptions{LastBatch: 1, UnbookedBatches: []int{2}}, replacement)
	assert.CheckErrorText(t, err, "ends with batch 1")
	assert.RequireValue(b.recordReturn("paid"))
	if !bytes.Equal(assert.RequireValue(b.exportBatch(1)), original) {
		t.Error("the export of a booked batch has changed")
	}
}

func TestUnrelatedVoidLeavesBatchBookable(t *testing.T) {
	b := createExportingBank(t)
	signed := b.signWithEndToEndID("a", "")
	b.acceptAndExport(1, signed)
	b.voidPayouts("other", startTime)
	if batches := assert.RequireValue(b.acceptExactly(AcceptOptions{}, signed)).Batches; len(batches) != 1 || len(b.listExportedIDs(1)) != 1 {
		t.Errorf("batches are %+v, expected batch 1 with its payout", batches)
	}

	// A later void is checked again, and can leave the batch without a payout.
	b.voidPayouts("backend", startTime)
	b.checkBatchIsWithheld(`"a" is void`, b.signAs("next", "b"))
	assert.RequireValue(b.acceptExactly(AcceptOptions{UnbookedBatches: []int{1}}, signed))
	if _, err := b.exportBatch(1); !errors.Is(err, ErrEmptyBatch) {
		t.Errorf("error is %v, expected ErrEmptyBatch", err)
	}
}

func TestUsedOrRefusedReturnPermitsNoReplacement(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	checkReason := func(requestID, expected string) {
		t.Helper()
		assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
			reason, err := ledger.CheckReplaceable(requestID)
			if (reason == nil) != (expected == "") || reason != nil && !strings.Contains(reason.Error(), expected) {
				t.Errorf("the reason of %q is %v, expected %q", requestID, reason, expected)
			}
			return err
		}))
	}
	first := b.signPayout("first")
	b.checkOutcome(first, accepted)
	assert.RequireValue(b.recordReturn("first"))
	checkReason("first", "")
	b.checkOutcome(b.signReplacement("second", first), accepted)
	checkReason("first", nameMember("second"))
	assert.RequireValue(b.recordReturn("second"))
	checkReason("first", "")
	b.checkOutcome(b.signReplacement("third", first), accepted)
	checkReason("second", nameMember("third"))
	assert.RequireValue(b.recordReturn("third"))
	assert.RequireValue(b.recordRefusals(allBooked, first))
	checkReason("third", "has refused")
}
