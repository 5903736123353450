package bank

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

// modelBank follows docs/banks.md. Its fields are the bank's records outside the ledger.
type modelBank struct {
	*testBank
	name string
	// keysText is the current key list, and paidLines the file of the first import.
	keysText  string
	paidLines []string
	// paidReceipts holds the receipts of paidLines.
	paidReceipts []*receipt.Receipt

	lastBatch   int
	historyHash string
	bookedLines []byte
	// returnSizes maps the ID of a returned payout to the log size of its return.
	returnSizes map[string]uint64
	refused     []*receipt.Receipt
	// backups holds every backup, also those of lost ledgers and of batches that were never booked.
	backups []*testBank
	// bookPayout is the oracle, and gets each payment.
	bookPayout func(receipt.Payout)
}

func (b *modelBank) getOptions() AcceptOptions {
	return AcceptOptions{LastBatch: b.lastBatch, HistoryHash: b.historyHash, Keys: parseKeys(b.keysText)}
}

func (b *modelBank) runAccept(clockOffset time.Duration, receipts ...*receipt.Receipt) (decisions []Decision, batches []Batch, err error) {
	options := b.getOptions()
	options.ReportDecision = func(decision Decision) { decisions = append(decisions, decision) }
	err = b.useLedgerWithClock(clockOffset, func(ledger *Ledger) error {
		result, err := ledger.Accept(b.t.Context(), bytes.NewReader(formatReceipts(receipts...)), options)
		if err == nil {
			batches = result.Batches
		}
		return err
	})
	if err != nil && (strings.Contains(err.Error(), unknownReplacementHint) || strings.Contains(err.Error(), "so repeat the run")) {
		options.ReportDecision, options.HasNoUnknownReplacements = nil, true
		assert.RequireValue(b.acceptWithOptions(options, b.paidReceipts...))
		return b.runAccept(clockOffset, receipts...)
	}
	return decisions, batches, err
}

func (b *modelBank) takeBackup() { b.backups = append(b.backups, b.copyLedger()) }

func (b *modelBank) bookBatches(batches []Batch) {
	for _, batch := range batches {
		if batch.Number != b.lastBatch+1 {
			b.t.Fatalf("batch %d follows batch %d", batch.Number, b.lastBatch)
		}
		text := assert.RequireValue(os.ReadFile(batch.Path))
		for line := range bytes.Lines(text) {
			b.bookPayout(assert.RequireValue(receipt.ParsePayout(bytes.TrimSpace(line))))
		}
		b.lastBatch, b.historyHash, b.bookedLines = batch.Number, b.getHistoryHash(batch.Number), append(b.bookedLines, text...)
	}
}

func (b *modelBank) refusePayouts(receipts ...*receipt.Receipt) {
	b.bookBatches(assert.RequireValue(b.recordRefusals(b.lastBatch, receipts...)))
}

// createFirstOrSuccessor creates a ledger at b.directory.
func (b *modelBank) createFirstOrSuccessor() {
	config := Config{Bank: b.name, Policy: b.Policy, Keys: parseKeys(b.keysText), Paid: strings.NewReader(strings.Join(b.paidLines, "\n")), IsFirstLedger: b.lastBatch == 0}
	if b.lastBatch > 0 {
		config.Booked, config.LastBatch = strings.NewReader(cmp.Or(string(b.bookedLines), noBookedLines)), b.lastBatch
	}
	assert.RequireNoError(b.t, b.createFromConfig(&config))
}

// recoverLedger replaces the ledger by backup, however old that is, or by a successor if that
// is nil or refuses to run. It returns whether it created one.
func (b *modelBank) recoverLedger(backup *testBank, clockOffset time.Duration) (isSuccessor bool) {
	assert.RequireNoError(b.t, os.RemoveAll(b.directory))
	if backup != nil {
		assert.RequireNoError(b.t, os.CopyFS(b.directory, os.DirFS(backup.directory)))
		assert.RequireNoError(b.t, b.setKeys(b.keysText))
		if _, _, err := b.runAccept(0); errors.Is(err, ErrDamaged) {
			return b.recoverLedger(nil, clockOffset)
		}
	} else {
		b.createFirstOrSuccessor()
	}
	for requestID, logSize := range b.returnSizes {
		assert.RequireValue(b.returnWithOptions(clockOffset, ReturnOptions{LogSize: logSize}, requestID))
	}
	if backup == nil && len(b.refused) > 0 {
		b.refusePayouts(b.refused...)
	}
	return backup == nil
}
