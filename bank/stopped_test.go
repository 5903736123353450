package bank

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/internal/protocol"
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
	for _, reason := range []string{"returned", "void", "past its pay_by 2040-03-01"} {
		t.Run(reason, func(t *testing.T) {
			b := createExportingBank(t)
			setScheme := setDebtor(isotest.DebtorIBAN)
			receipts := []*receipt.Receipt{
				b.signAs("stolen", "before", setScheme, setPayBy("2040-03-02")), b.signAs("stolen", "stopped", setScheme, setPayBy("2040-03-01")), b.signPayout("after", setScheme),
			}
			ids := b.acceptAndExport(1, receipts...)
			batchPath, historyHash := filepath.Join(b.directory, batchDirectoryName, "1.jsonl"), b.getHistoryHash(1)
			switch reason {
			case "void":
				b.voidPayouts("stolen", parseLogTime(receipts[1]))
			case "returned":
				assert.RequireValue(b.recordReturn("stopped"))
				assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
					numbers, err := ledger.ListBatchesWithReturns()
					if !slices.Equal(numbers, []int{1}) {
						t.Errorf("the batches with returns are %v, expected 1", numbers)
					}
					return err
				}))
			default:
				b.now = b.now.AddDate(0, 0, 1)
			}
			backup := b.copyLedger()
			b.checkBatchIsWithheld(`in batch 1, "stopped" is `+reason+";", b.signReplacement("early", receipts[1], setScheme))

			// The statement is needed once.
			for _, options := range []AcceptOptions{{UnbookedBatches: []int{1}}, {}} {
				batches := assert.RequireValue(b.acceptExactly(options, receipts...)).Batches
				if len(batches) != 2 || batches[0].PayoutCount != 2 || batches[1].PayoutCount != 0 || string(assert.RequireValue(os.ReadFile(batches[0].Path))) != formatRecords(receipts[0], receipts[2]) {
					t.Fatalf("batches are %+v, expected batch 1 without the stopped payout, and an empty batch", batches)
				}
				if actual := b.listExportedIDs(1); !slices.Equal(actual, []exportedIDs{ids[0], ids[2]}) {
					t.Errorf("the export has %q, expected the first and last of %q", actual, ids)
				}
			}
			if string(assert.RequireValue(os.ReadFile(batchPath))) != formatRecords(receipts...) || b.getHistoryHash(1) != historyHash {
				t.Error("the omission has changed batch 1 or its hash")
			}

			// A backup without the omission would export the payout, even if it has an empty batch of that number.
			assert.RequireValue(backup.acceptExactly(AcceptOptions{LastBatch: 1, HistoryHash: historyHash}))
			assert.RequireNoError(t, backup.useLedger(func(ledger *Ledger) error {
				_, err := ledger.commitEmptyBatch(record{})
				return err
			}))
			if _, err := backup.acceptExactly(AcceptOptions{LastBatch: 2, HistoryHash: b.getHistoryHash(2)}); !errors.Is(err, ErrDamaged) {
				t.Errorf("the backup's error is %v, expected ErrDamaged", err)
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

func TestExpiredPayoutOfEarlierVersionIsStopped(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	b.checkOutcome(b.signPayout("a", setPayBy("2040-03-01")), accepted)
	assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
		text := regexp.MustCompile(`,"(pay_by|payout_sum)":"[^"]+"`).ReplaceAll(ledger.text, nil)
		return durable.WriteDocument(filepath.Join(b.directory, journalName), durable.Format{Magic: journalFormat.Magic, Version: 2}, text)
	}))
	b.now = b.now.AddDate(0, 0, 1)
	b.checkBatchIsWithheld(`"a" is past its pay_by`, b.signPayout("b"))
}

// readListedIDs returns the request IDs that a payment system books from batches.
func readListedIDs(batches []Batch) string {
	var requestIDs []string
	for _, batch := range batches {
		for line := range bytes.Lines(assert.RequireValue(os.ReadFile(batch.Path))) {
			requestIDs = append(requestIDs, assert.RequireValue(receipt.ParseRecord(bytes.TrimSpace(line))).RequestID)
		}
	}
	return strings.Join(requestIDs, " ")
}

func TestRecoveredLedgerOmitsReturnedPayoutOfLostBatch(t *testing.T) {
	for _, isSuccessor := range []bool{false, true} {
		for _, fileSize := range []int{1, 3, 100} {
			lost := newService(t).createBank(t, ownBank, ownKeys)
			booked := lost.signPayout("booked")
			lost.checkOutcome(booked, accepted)
			options, backup := AcceptOptions{LastBatch: 1, HistoryHash: lost.getHistoryHash(1)}, lost.copyLedger()
			recoverLedger := func(lines string) *testBank {
				return assert.RequireValue(lost.createSuccessorWith(t, Config{Booked: strings.NewReader(lines), LastBatch: options.LastBatch, HistoryHash: options.HistoryHash}))
			}

			// The bank stops a first payout and a replacement, and books neither batch.
			first, withheld := lost.signPayout("first"), lost.signPayout("withheld")
			second := lost.signReplacement("second", withheld)
			receipts := []*receipt.Receipt{first, first, lost.signPayout("other"), second, withheld, lost.signReplacement("early-1", first), lost.signReplacement("early-2", withheld)}
			assert.RequireValue(lost.acceptExactly(options, receipts...))
			logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "first"))
			assert.RequireValue(lost.recordReturn("second"))
			receipts = append(receipts, lost.signReplacement("late", first), lost.signReplacement("surplus", first))

			b := backup
			if isSuccessor {
				b = recoverLedger(formatRecords(booked))
			}
			_, err := b.recordReturn("first")
			assert.CheckErrorText(t, err, fmt.Sprintf("or --log-size %d if", len(b.leaves)))
			for _, requestID := range []string{"unlogged", "late"} {
				_, err = b.returnWithOptions(0, ReturnOptions{LogSize: logSize}, requestID)
				assert.CheckErrorText(t, err, "lacks it")
			}
			for _, requestID := range []string{"first", "second"} {
				assert.RequireValue(b.returnWithOptions(0, ReturnOptions{LogSize: logSize}, requestID))
			}
			var returnedIDs []string
			options.ReportDecision = func(decision Decision) {
				if decision.IsReturned && decision.Verdict == AcceptedEarlier {
					returnedIDs = append(returnedIDs, decision.RequestID)
				}
			}
			var batches []Batch
			for file := range slices.Chunk(receipts, fileSize) {
				batches = assert.RequireValue(b.acceptExactly(options, file...)).Batches
			}
			if listedIDs := readListedIDs(batches); listedIDs != "other late" || !slices.Equal(returnedIDs, []string{"first", "first", "second"}) {
				t.Fatalf("successor %t, %d lines a file: the ledger lists %q and reports the returns %q", isSuccessor, fileSize, listedIDs, returnedIDs)
			}

			// After the booking, a successor pays none of them even without the returns.
			options = AcceptOptions{LastBatch: batches[len(batches)-1].Number, HistoryHash: b.getHistoryHash(batches[len(batches)-1].Number)}
			next := recoverLedger(formatRecords(booked, first, receipts[2], second, receipts[7]))
			if batches = assert.RequireValue(next.acceptExactly(options, receipts...)).Batches; len(batches) > 0 {
				t.Errorf("the next successor lists %q, expected no batch", readListedIDs(batches))
			}
			b.checkOutcome(b.signReplacement("third", withheld), accepted)
		}
	}
}

func TestRecoveredLedgerKeepsFamilyOfUnpayableReplacement(t *testing.T) {
	const unusualAccount = "SE1234567"
	for _, reason := range []string{"void", "expired", "unusual account", "prefix"} {
		for _, fileSize := range []int{1, 100} {
			t.Run(fmt.Sprint(reason, "/", fileSize), func(t *testing.T) {
				lost := newService(t).createBank(t, ownBank, ownKeys)
				b, first := lost.copyLedger(), lost.signPayout("first")
				stopped := lost.signReplacement("stopped", first, setPayBy("2040-03-01"), func(p *receipt.Payout) {
					if reason == "unusual account" {
						p.Account = unusualAccount
					}
				})
				if reason == "prefix" {
					lost.RulesVersion = protocol.BlockVersion5
					stopped = lost.signAs("restricted", "r-1", func(p *receipt.Payout) { p.Replaces = "first" })
					stopped.Replaced = first
				}
				receipts, logSize := []*receipt.Receipt{stopped, first, lost.signReplacement("early", first)}, uint64(len(b.leaves))
				switch reason {
				case "void":
					b.voidPayouts("backend", parseLogTime(stopped))
				case "expired":
					b.now = b.now.AddDate(0, 0, 1)
				}
				// Without a return, the rules reject the replacement.
				if result := assert.RequireValue(lost.acceptExactly(AcceptOptions{}, stopped)); result.RejectedCount != 1 {
					t.Fatalf("the result without a return is %+v, expected a rejection", result)
				}

				assert.RequireValue(b.returnWithOptions(0, ReturnOptions{LogSize: logSize}, stopped.RequestID))
				for file := range slices.Chunk(receipts, fileSize) {
					if listedIDs := readListedIDs(assert.RequireValue(b.acceptExactly(AcceptOptions{}, file...)).Batches); listedIDs != "" {
						t.Fatalf("the ledger lists %q, expected no payout", listedIDs)
					}
				}
				b.checkOutcomes([]*receipt.Receipt{stopped, first}, earlier, fmt.Sprintf("before the return of %q", stopped.RequestID))
				if reason != "void" {
					b.checkOutcome(b.signReplacement("late", first), accepted)
				}
			})
		}
	}
}

// Each command commits a change with an empty batch. After a power loss, both are there or neither is.
func TestCrashAtEverySyncKeepsChangeAndEmptyBatchTogether(t *testing.T) {
	s := newService(t)
	stopped, kept, moved := s.signAs("stolen", "stopped"), s.signPayout("kept"), s.signPayout("moved", setKey("key-2"))
	countChanges := func(b *testBank) (batchCount, changeCount int) {
		assert.RequireNoError(b.t, b.useLedger(func(ledger *Ledger) error {
			batchCount, changeCount = ledger.GetLastBatch()-1, len(ledger.ListOmittedPayouts(1))
			if ledger.isReturned("stopped") != (changeCount == 1) {
				b.t.Errorf("batch 1 omits %d payouts, and the returns are %q", changeCount, ledger.returnedIDs)
			}
			if ledger.keysText == parseKeys("key-0").text {
				changeCount++
			}
			return nil
		}))
		return batchCount, changeCount
	}
	commands := &scenario{steps: []func(*testBank) error{
		func(b *testBank) error {
			_, err := b.acceptExactly(AcceptOptions{UnbookedBatches: []int{1}}, stopped, kept)
			return err
		},
		func(b *testBank) error { return b.setKeys("key-0") },
	}}
	for syncCount, isComplete := 0, false; !isComplete; syncCount++ {
		for seed, loss := range []durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites, durabletest.LoseRandomWrites} {
			t.Run(fmt.Sprint(syncCount, "/", seed), func(t *testing.T) {
				disk := durabletest.NewDisk(t, uint64(seed))
				b := &testBank{s, t, filepath.Join(disk.Directory, "ledger")}
				s.voids = nil
				assert.RequireNoError(t, b.createLedger(ownBank, ownKeys))
				b.checkOutcomes([]*receipt.Receipt{stopped, kept}, accepted, accepted)
				s.voidPayouts("stolen", startTime)
				disk.CutPowerAfter(syncCount)
				doneCount, err := commands.runSteps(b, 0)
				if isComplete = !disk.IsPowerLost(); isComplete && err != nil {
					t.Fatal(err)
				}
				disk.Restart(loss)
				if batchCount, changeCount := countChanges(b); batchCount != changeCount || changeCount < doneCount {
					t.Fatalf("the ledger has %d empty batches and %d changes after %d steps", batchCount, changeCount, doneCount)
				}
				assert.RequireValue(commands.runSteps(b, doneCount))
				batches := assert.RequireValue(b.acceptExactly(AcceptOptions{}, stopped, kept, moved)).Batches
				if listedIDs := readListedIDs(batches); len(batches) != 3 || listedIDs != "kept" {
					t.Fatalf("%d batches list %q, expected 3 with only kept", len(batches), listedIDs)
				}
			})
		}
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
