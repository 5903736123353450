package bank

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func (b *testBank) formatReturnMarks(requestIDs ...string) (marks string) {
	assert.RequireNoError(b.t, b.useLedger(func(ledger *Ledger) (err error) {
		marks, err = ledger.FormatReturnMarks(requestIDs...)
		return err
	}))
	return marks
}

// stoppedHistory is a ledger that is lost after the returns of two payouts of its unbooked last batch.
type stoppedHistory struct {
	lost, recovered *testBank
	// options has the payment system's last batch and its hash, without a mark.
	options AcceptOptions
	logSize uint64
	// receipts has the two stopped payouts and one other.
	receipts    []*receipt.Receipt
	replacement *receipt.Receipt
}

// runStoppedHistories calls check for each way to recover, before and after the first booking.
func runStoppedHistories(t *testing.T, check func(*testing.T, *stoppedHistory)) {
	for _, source := range []string{"backup without the batch", "backup with the batch", "new ledger"} {
		for lastBatch := range 2 {
			t.Run(fmt.Sprint(source, "/", lastBatch), func(t *testing.T) {
				lost := newService(t).createBank(t, ownBank, ownKeys)
				h, config := &stoppedHistory{lost: lost}, Config{}
				if lastBatch > 0 {
					booked := lost.signPayout("booked")
					lost.checkOutcome(booked, accepted)
					h.options = AcceptOptions{LastBatch: 1, HistoryHash: lost.getHistoryHash(1)}
					config = Config{Booked: strings.NewReader(formatRecords(booked)), LastBatch: 1}
				}
				h.recovered, h.receipts = lost.copyLedger(), []*receipt.Receipt{lost.signPayout("stopped-1"), lost.signPayout("stopped-2"), lost.signPayout("other")}
				assert.RequireValue(lost.acceptExactly(h.options, h.receipts...))
				if source == "backup with the batch" {
					h.recovered = lost.copyLedger()
				}
				h.logSize = assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "stopped-1"))
				assert.RequireValue(lost.recordReturn("stopped-2"))
				h.replacement = lost.signReplacement("replacement", h.receipts[0])
				if source == "new ledger" {
					config.HistoryHash = h.options.HistoryHash + lost.formatReturnMarks("stopped-1") + lost.formatReturnMarks("stopped-2")
					h.recovered = assert.RequireValue(lost.createSuccessorWith(t, config))
				}
				check(t, h)
			})
		}
	}
}

func (h *stoppedHistory) repeatReturn(requestID string) error {
	_, err := h.recovered.returnWithOptions(0, ReturnOptions{LogSize: h.logSize}, requestID)
	return err
}

// acceptAsUnbooked states that the recovered ledger's batch with the stopped payouts is unbooked, if it has that batch.
func (h *stoppedHistory) acceptAsUnbooked() (*Result, error) {
	options := h.options
	if h.recovered.getHistoryHash(options.LastBatch+1) != "" {
		options.UnbookedBatches = []int{options.LastBatch + 1}
	}
	return h.recovered.acceptExactly(options, append(h.receipts, h.replacement)...)
}

func TestMarkStopsRecoveredLedgerUntilItHasEveryReturn(t *testing.T) {
	runStoppedHistories(t, func(t *testing.T, h *stoppedHistory) {
		h.options.HistoryHash += h.lost.formatReturnMarks("stopped-1") + h.lost.formatReturnMarks("stopped-2")
		for _, requestID := range []string{"stopped-2", "stopped-1"} {
			_, acceptErr := h.acceptAsUnbooked()
			refuseErr := h.recovered.useLedger(func(ledger *Ledger) error {
				_, _, err := ledger.RecordRefusals(t.Context(), strings.NewReader(""), h.options)
				return err
			})
			if !errors.Is(acceptErr, ErrMissingReturns) || !errors.Is(refuseErr, ErrMissingReturns) {
				t.Fatalf("without the return of %s, the errors are %v and %v, expected ErrMissingReturns", requestID, acceptErr, refuseErr)
			}
			assert.RequireNoError(t, h.repeatReturn(requestID))
		}
		if listedIDs := readListedIDs(assert.RequireValue(h.acceptAsUnbooked()).Batches); listedIDs != "other replacement" {
			t.Errorf("the ledger lists %q, expected the other payout and the replacement", listedIDs)
		}
	})
}

func TestReturnThatIsRepeatedWithoutItsLogSizeCanBeCorrected(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys)
	stopped := lost.signPayout("stopped")
	assert.RequireValue(lost.acceptExactly(AcceptOptions{}, stopped))
	recovered := lost.copyLedger()
	logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "stopped"))
	earlierReplacement := lost.signReplacement("earlier", stopped)
	backup := recovered.copyLedger()
	laterSize := assert.RequireValue(recovered.returnWithOptions(0, ReturnOptions{}, "stopped"))
	options := AcceptOptions{HistoryHash: lost.formatReturnMarks("stopped") + recovered.formatReturnMarks("stopped"), UnbookedBatches: []int{1}}
	if _, err := backup.acceptExactly(options, stopped); !errors.Is(err, ErrMissingReturns) {
		t.Fatalf("without the return, the error is %v, expected ErrMissingReturns", err)
	}
	for b, size := range map[*testBank]uint64{backup.copyLedger(): logSize, backup.copyLedger(): laterSize, recovered: logSize} {
		assert.RequireValue(b.returnWithOptions(0, ReturnOptions{LogSize: size}, "stopped"))
		if listedIDs := readListedIDs(assert.RequireValue(b.acceptExactly(options, stopped)).Batches); listedIDs != "" {
			t.Errorf("with the return at log size %d, the ledger lists %q, expected no payout", size, listedIDs)
		}
	}
	recovered.checkOutcomes([]*receipt.Receipt{earlierReplacement, lost.signReplacement("later", stopped)}, "before the return", accepted)
}

func TestEarlierReturnDoesNotSatisfyTheMarkOfALaterOne(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, b.signPayout("kept"), b.signPayout("lost")))
	assert.RequireValue(b.recordReturn("kept"))
	backup := b.copyLedger()
	b.signPayout("other")
	logSize := assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, "lost"))
	assert.RequireValue(backup.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "kept"))
	options := AcceptOptions{HistoryHash: b.formatReturnMarks("kept", "lost"), UnbookedBatches: []int{1}}
	if _, err := backup.acceptExactly(options); !errors.Is(err, ErrMissingReturns) {
		t.Errorf("with the hash %s, the error is %v, expected ErrMissingReturns", options.HistoryHash, err)
	}
}

// The bank books the first of several listed batches with a hash from before the return, which erases the mark.
// The log has no new entry until the restored ledger has listed the others again.
func TestErasedMarkPaysNoDebtTwice(t *testing.T) {
	for _, test := range []struct {
		isBookingStated bool
		earlierIDs      []string
	}{{false, []string{"first"}}, {true, []string{"first"}}, {false, []string{"first", "second"}}} {
		lost, isBookingStated := newService(t).createBank(t, ownBank, ownKeys), test.isBookingStated
		var stopped *receipt.Receipt
		for _, requestID := range append(test.earlierIDs, "stopped") {
			stopped = lost.signPayout(requestID)
			assert.RequireValue(lost.acceptExactly(AcceptOptions{}, stopped))
		}
		recovered, options := lost.copyLedger(), AcceptOptions{LastBatch: 1, HistoryHash: lost.getHistoryHash(1)}
		logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "stopped"))

		// These are also the files, the options and the log of a bank that has stopped nothing.
		if listedIDs := readListedIDs(assert.RequireValue(recovered.acceptExactly(options)).Batches); !strings.HasSuffix(listedIDs, "stopped") {
			t.Fatalf("the ledger lists %q, expected the payout of the last batch", listedIDs)
		}
		if isBookingStated {
			recovered.checkOutcome(stopped, earlier)
		}
		if _, err := recovered.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "stopped"); (err != nil) != isBookingStated {
			t.Errorf("isBookingStated is %t, and the error of the repeated return is %v", isBookingStated, err)
		}
		recovered.checkOutcome(lost.signReplacement("replacement", stopped), "has no recorded return")
	}
}

// The recovered ledger lists the stopped payout while it cannot learn the log's size.
func TestListingWithoutAQuorumPaysNoDebtTwice(t *testing.T) {
	for _, hasBatch := range []bool{true, false} {
		lost := newService(t).createBank(t, ownBank, ownKeys)
		recovered, stopped := lost.copyLedger(), lost.signPayout("stopped")
		assert.RequireValue(lost.acceptExactly(AcceptOptions{}, stopped))
		if hasBatch {
			recovered = lost.copyLedger()
		}
		lost.signPayout("later")
		logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "stopped"))
		assert.RequireNoError(t, recovered.useLedger(func(ledger *Ledger) error {
			ledger.fetchState = func(_ context.Context, policy *receipt.Policy, _ time.Time, _ logclient.Options) (*logclient.CurrentState, error) {
				return &logclient.CurrentState{Policy: policy}, errors.New("no quorum")
			}
			_, err := ledger.Accept(t.Context(), bytes.NewReader(formatReceipts(stopped)), AcceptOptions{AllowWithoutQuorum: true})
			return err
		}))
		assert.RequireValue(recovered.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "stopped"))
		recovered.checkOutcome(lost.signReplacement("replacement", stopped), "has no recorded return")
	}
}

// The log has no new entry between the lost return and the new one.
func TestNewReturnDoesNotSatisfyTheMarkOfALostOne(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys)
	assert.RequireValue(lost.acceptExactly(AcceptOptions{}, lost.signPayout("stopped"), lost.signPayout("other")))
	recovered := lost.copyLedger()
	assert.RequireValue(lost.recordReturn("stopped"))
	assert.RequireValue(recovered.recordReturn("other"))
	options := AcceptOptions{HistoryHash: lost.formatReturnMarks("stopped") + recovered.formatReturnMarks("other"), UnbookedBatches: []int{1}}
	if _, err := recovered.acceptExactly(options); !errors.Is(err, ErrMissingReturns) {
		t.Errorf("with the hash %s, the error is %v, expected ErrMissingReturns", options.HistoryHash, err)
	}
}

// A bank stops payouts, restores any backup, and repeats some returns, in any order and mostly at one log size. It stores every mark.
func TestLedgerRunsExactlyIfItHasEveryStoppedPayout(t *testing.T) {
	runCounts := map[bool]int{}
	for seed := range uint64(12) {
		b, random := newService(t).createBank(t, ownBank, ownKeys), rand.New(rand.NewPCG(seed, 0))
		var receipts []*receipt.Receipt
		for index := range 8 {
			receipts = append(receipts, b.signPayout(fmt.Sprint("p", index)))
		}
		assert.RequireValue(b.acceptExactly(AcceptOptions{}, receipts...))
		backups, storedSizes, options := []*testBank{b.copyLedger()}, map[string]uint64{}, AcceptOptions{UnbookedBatches: []int{1}}
		for step := range 20 {
			switch requestID := receipts[random.IntN(1+step/3)].RequestID; random.IntN(8) {
			case 0:
				backups = append(backups, b.copyLedger())
			case 1:
				b = backups[random.IntN(len(backups))].copyLedger()
			case 2:
				b.signPayout(fmt.Sprint("later", step))
			default:
				storedSizes[requestID] = assert.RequireValue(b.returnWithOptions(0, ReturnOptions{LogSize: storedSizes[requestID] * random.Uint64N(2)}, requestID))
				options.HistoryHash += b.formatReturnMarks(requestID)
			}
			isComplete := true
			assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
				for requestID := range storedSizes {
					isComplete = isComplete && ledger.isReturned(requestID)
				}
				return nil
			}))
			runCounts[isComplete]++
			result, err := b.copyLedger().acceptExactly(options)
			if isComplete && err != nil || !isComplete && !errors.Is(err, ErrMissingReturns) {
				t.Fatalf("seed %d, step %d: isComplete is %t, and the error is %v", seed, step, isComplete, err)
			}
			for requestID := range storedSizes {
				if isComplete && strings.Contains(readListedIDs(result.Batches), requestID) {
					t.Fatalf("seed %d, step %d: the ledger lists the stopped payout %s", seed, step, requestID)
				}
			}
		}
	}
	if min(runCounts[false], runCounts[true]) < 40 {
		t.Errorf("the runs by completeness are %v, expected at least 40 of each", runCounts)
	}
}

func TestSuccessorWithoutAHashChecksTheMarks(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys)
	booked, stopped := lost.signPayout("booked"), lost.signPayout("stopped")
	lost.checkOutcome(booked, accepted)
	digits := lost.getHistoryHash(1)
	assert.RequireValue(lost.acceptExactly(AcceptOptions{LastBatch: 1, HistoryHash: digits}, stopped))
	logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "stopped"))
	mark := lost.formatReturnMarks("stopped")
	_, err := lost.createSuccessorWith(t, Config{Booked: strings.NewReader(formatRecords(booked)), LastBatch: 1, HistoryHash: strings.Repeat("0", len(digits)) + mark})
	assert.CheckErrorText(t, err, "still pass the marks")
	successor := assert.RequireValue(lost.createSuccessorWith(t, Config{Booked: strings.NewReader(formatRecords(booked)), LastBatch: 1, HasNoHistoryHash: true, HasNoRefusals: true}))
	stored, marked := AcceptOptions{LastBatch: 1, HistoryHash: digits + mark}, AcceptOptions{LastBatch: 1, HistoryHash: mark, HasNoHistoryHash: true}
	for _, options := range []AcceptOptions{stored, marked} {
		if _, err := successor.acceptExactly(options, stopped); !errors.Is(err, ErrMissingReturns) {
			t.Errorf("with the hash %s, the error is %v, expected ErrMissingReturns", options.HistoryHash, err)
		}
	}
	assert.RequireValue(successor.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "stopped"))
	_, err = successor.acceptExactly(stored, stopped)
	assert.CheckErrorText(t, err, "still pass the marks")
	if listedIDs := readListedIDs(assert.RequireValue(successor.acceptExactly(marked, stopped)).Batches); listedIDs != "" {
		t.Errorf("the ledger lists %q, expected no payout", listedIDs)
	}
}

func TestRepeatedReturnThatResemblesTheImportKeepsItsMark(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys, "INV-8")
	lost.now = lost.now.Add(time.Minute)
	assert.RequireValue(lost.acceptExactly(AcceptOptions{}, lost.signPayout("first")))
	recovered, digits := lost.copyLedger(), lost.getHistoryHash(1)
	lost.now = lost.now.Add(time.Minute)
	assert.RequireValue(lost.acceptExactly(AcceptOptions{}, lost.signPayout("inv-8")))
	logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "inv-8"))
	assert.RequireValue(recovered.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "inv-8"))
	if hash, mark := recovered.getHistoryHash(1), lost.formatReturnMarks("inv-8"); mark == "" || hash != digits+mark {
		t.Errorf("the hash is %s, expected %s and the mark %q", hash, digits, mark)
	}
}

// The second listing is the ledger's own, and the payout came back after its booking.
func TestReturnAfterARepeatedListingCanBeRecordedAgain(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys)
	returned := lost.signPayout("returned")
	for range 2 {
		assert.RequireValue(lost.acceptExactly(AcceptOptions{}, returned))
	}
	recovered := lost.copyLedger()
	logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "returned"))
	assert.RequireValue(recovered.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "returned"))
	// The ledger did not know of the booking, so the payment system has appended a mark.
	options := AcceptOptions{LastBatch: 1, HistoryHash: lost.getHistoryHash(1) + lost.formatReturnMarks("returned")}
	for range 2 {
		assert.RequireValue(recovered.acceptExactly(options, returned))
	}
	recovered.checkOutcome(lost.signReplacement("earlier", returned), "has no recorded return")
	assert.RequireValue(recovered.recordReturn("returned"))
	recovered.checkOutcome(lost.signReplacement("later", returned), accepted)
}

func TestRefusedRepetitionOfAReturnMeetsItsMark(t *testing.T) {
	lost := newService(t).createBank(t, ownBank, ownKeys)
	first, second := lost.signPayout("first"), lost.signPayout("second")
	for range 2 {
		assert.RequireValue(lost.acceptExactly(AcceptOptions{}, first))
	}
	assert.RequireValue(lost.acceptExactly(AcceptOptions{LastBatch: 1, HistoryHash: lost.getHistoryHash(1)}, second))
	recovered := lost.copyLedger()
	logSize := assert.RequireValue(lost.returnWithOptions(0, ReturnOptions{}, "first", "second"))
	options := AcceptOptions{LastBatch: 2, HistoryHash: lost.getHistoryHash(2) + lost.formatReturnMarks("first", "second")}
	_, err := recovered.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "first", "second")
	assert.CheckErrorText(t, err, `"first" was paid after it`)
	if !errors.Is(err, ErrLapsedReturn) {
		t.Errorf("the error is %v, expected ErrLapsedReturn", err)
	}
	assert.RequireValue(recovered.acceptExactly(options, first))
	recovered.checkOutcomes([]*receipt.Receipt{lost.signReplacement("1", first), lost.signReplacement("2", second)}, "has no recorded return", accepted)
}

// Every ledger finds an expired payout again, so its omission must not make a recovery repeat a return.
func TestOmissionAloneHasNoMark(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, b.signPayout("first")))
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, b.signPayout("expired", setPayBy("2040-03-01"))))
	digits := b.getHistoryHash(1)
	b.now = b.now.AddDate(0, 0, 1)
	assert.RequireValue(b.acceptExactly(AcceptOptions{UnbookedBatches: []int{2}}))
	if hash := b.getHistoryHash(1); hash != digits {
		t.Errorf("the hash is %s, expected %s", hash, digits)
	}
}

// The payment system has no mark, and the bank repeats the returns only after its first run.
func TestReturnThatIsRepeatedAfterTheBookingPermitsNoReplacement(t *testing.T) {
	for _, isBookingStated := range []bool{false, true} {
		runStoppedHistories(t, func(t *testing.T, h *stoppedHistory) {
			b := h.recovered
			assert.RequireValue(b.acceptExactly(h.options, h.receipts...))
			if isBookingStated {
				b.checkOutcome(h.receipts[0], earlier)
			} else {
				assert.RequireNoError(t, h.repeatReturn("stopped-1"))
				assert.RequireNoError(t, b.useLedger(func(ledger *Ledger) error {
					reason, err := ledger.CheckReplaceable("stopped-1")
					assert.CheckErrorText(t, reason, "has listed the payout since")
					return err
				}))
				b.checkOutcome(h.replacement, "has no recorded return")
			}
			assert.CheckErrorText(t, h.repeatReturn("stopped-1"), "was paid after it")
			b.checkOutcome(h.replacement, "has no recorded return")

			// The payment has come back.
			assert.RequireValue(b.recordReturn("stopped-1"))
			b.checkOutcomes([]*receipt.Receipt{h.replacement, b.signReplacement("later", h.receipts[0])}, "before the return", accepted)
		})
	}
}

func TestReturnThatIsRepeatedBeforeTheBookingKeepsItsReplacement(t *testing.T) {
	runStoppedHistories(t, func(t *testing.T, h *stoppedHistory) {
		assert.RequireValue(h.recovered.acceptExactly(h.options, h.receipts...))
		assert.RequireNoError(t, errors.Join(h.repeatReturn("stopped-1"), h.repeatReturn("stopped-2")))
		if listedIDs := readListedIDs(assert.RequireValue(h.acceptAsUnbooked()).Batches); listedIDs != "other replacement" {
			t.Errorf("the ledger lists %q, expected the other payout and the replacement", listedIDs)
		}
		h.recovered.checkOutcome(h.replacement, earlier)
		if h.recovered.formatReturnMarks("stopped-1") != "" || assert.RequireValue(h.recovered.recordReturn("stopped-1")) != 0 {
			t.Error("after the booking, the return has a mark or has lapsed")
		}
	})
}

// Booking a batch replaces the stored hash, and with it the marks.
func TestHashOfAnEarlierBatchKeepsTheMark(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, b.signPayout("first")))
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, b.signPayout("stopped"), b.signPayout("expired", setPayBy("2040-03-01"))))
	backup, digits := b.copyLedger(), b.getHistoryHash(1)
	logSize := assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, "stopped"))
	b.now = b.now.AddDate(0, 0, 1)
	assert.RequireValue(b.acceptExactly(AcceptOptions{UnbookedBatches: []int{2}}))
	if first, second := b.getHistoryHash(1), b.getHistoryHash(2); first != fmt.Sprintf("%s+%x@%d", digits, computeMarkDigest("stopped"), logSize) || len(second) != len(digits) {
		t.Fatalf("the hashes are %s and %s, expected a mark of the stopped payout only after the first", first, second)
	}
	if _, err := backup.acceptExactly(AcceptOptions{LastBatch: 1, HistoryHash: b.getHistoryHash(1), UnbookedBatches: []int{2}}); !errors.Is(err, ErrMissingReturns) {
		t.Errorf("the backup's error is %v, expected ErrMissingReturns", err)
	}
}

func TestOmissionDoesNotSatisfyTheMarkOfAnotherReturn(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	receipts := []*receipt.Receipt{b.signPayout("stopped"), b.signPayout("expired", setPayBy("2040-03-01")), b.signPayout("other")}
	assert.RequireValue(b.acceptExactly(AcceptOptions{}, receipts...))
	withoutOmission := b.copyLedger()
	b.now = b.now.AddDate(0, 0, 1)
	withoutOmission.now = b.now
	options := AcceptOptions{UnbookedBatches: []int{1}}
	assert.RequireValue(b.acceptExactly(options))
	withOmission := b.copyLedger()
	logSize := assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, "stopped"))
	options.HistoryHash = b.formatReturnMarks("stopped")
	for _, recovered := range []*testBank{withOmission, withoutOmission} {
		for _, requestID := range []string{"expired", "stopped"} {
			if _, err := recovered.acceptExactly(options); !errors.Is(err, ErrMissingReturns) {
				t.Fatalf("before the return of %s is repeated, the error is %v, expected ErrMissingReturns", requestID, err)
			}
			assert.RequireValue(recovered.returnWithOptions(0, ReturnOptions{LogSize: logSize}, requestID))
		}
		if listedIDs := readListedIDs(assert.RequireValue(recovered.acceptExactly(options)).Batches); listedIDs != "other" {
			t.Errorf("the ledger lists %q, expected only the other payout", listedIDs)
		}
	}
}

func TestReturnOfABookedPayoutDoesNotSatisfyAnEarlierMark(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	b.checkOutcome(b.signPayout("booked"), accepted)
	options := AcceptOptions{LastBatch: 1, HistoryHash: b.getHistoryHash(1)}
	assert.RequireValue(b.acceptExactly(options, b.signPayout("stopped")))
	backup := b.copyLedger()
	for _, requestID := range []string{"stopped", "booked"} {
		assert.RequireValue(b.recordReturn(requestID))
		options.HistoryHash += b.formatReturnMarks(requestID)
	}
	logSize := assert.RequireValue(b.returnWithOptions(0, ReturnOptions{}, "booked"))
	assert.RequireValue(backup.returnWithOptions(0, ReturnOptions{LogSize: logSize}, "booked"))
	if _, err := backup.acceptExactly(options); !errors.Is(err, ErrMissingReturns) {
		t.Errorf("with the hash %s, the error is %v, expected ErrMissingReturns", options.HistoryHash, err)
	}
}

func TestCutOffMarkIsRefused(t *testing.T) {
	const mark = "+5be1c07a92d40123456789ab@7"
	for length := 1; length <= len(mark); length++ {
		if _, marks, err := cutReturnMarks(mark[:length]); (err == nil) != (length == len(mark)) {
			t.Errorf("%q has the marks %s and the error %v", mark[:length], marks, err)
		}
	}
}

func FuzzCutReturnMarks(f *testing.F) {
	for _, text := range []string{"", "ab+5be1c07a92d4@2100", "+5be1c07a92d40123456789AB@7+5be1c07a92d4@7+5be1c07a92d4@9", "+", "+@1", "+1@2100", "+5be1c07a92d4@2 ", "+5be1c07a92d4@"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		digits, marks, err := cutReturnMarks(text)
		if err != nil {
			return
		}
		if (len(marks) > 0) != strings.Contains(text, "+") || !strings.HasPrefix(text, digits) {
			t.Fatalf("%q has the digits %q and the marks %s", text, digits, marks)
		}
		for _, digests := range marks {
			for _, id := range digests {
				if !strings.Contains(strings.ToLower(text), fmt.Sprintf("%x", id)) {
					t.Errorf("%q lacks the digest %x", text, id)
				}
			}
		}
		if _, reparsed, err := cutReturnMarks(marks.String()); err != nil || reparsed.String() != marks.String() {
			t.Errorf("the marks %s parse as %s with the error %v", marks, reparsed, err)
		}
	})
}
