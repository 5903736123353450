package bank

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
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
	// bareIDReceipts holds the receipts of the paidLines that are IDs. bareReplacement is the replacement among them.
	bareIDReceipts  []*receipt.Receipt
	bareReplacement *receipt.Receipt
	// variantID is the request ID that paidLines has in another letter case.
	variantID string
	// isSuccessorByDirectory has the ledger and each backup, and is true if it was created with Config.LastBatch.
	isSuccessorByDirectory map[string]bool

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

func (b *modelBank) listUnbookedBatches(ledger *Ledger) (numbers []int) {
	for number := b.lastBatch + 1; number <= ledger.GetLastBatch(); number++ {
		numbers = append(numbers, number)
	}
	return numbers
}

func (b *modelBank) runAccept(clockOffset time.Duration, receipts ...*receipt.Receipt) (decisions []Decision, batches []Batch, err error) {
	options := b.getOptions()
	options.ReportDecision = func(decision Decision) { decisions = append(decisions, decision) }
	err = b.useLedgerWithClock(clockOffset, func(ledger *Ledger) error {
		options.UnbookedBatches = b.listUnbookedBatches(ledger)
		result, err := ledger.Accept(b.t.Context(), bytes.NewReader(formatReceipts(receipts...)), options)
		if err == nil {
			batches = result.Batches
		}
		return err
	})
	if err != nil && b.isUnresolvedImportError(err, receipts) {
		options.ReportDecision, options.HasNoUnknownReplacements = nil, true
		assert.RequireValue(b.acceptWithOptions(options, b.bareReplacement))
		return b.runAccept(clockOffset, receipts...)
	}
	return decisions, batches, err
}

// isUnresolvedImportError reports whether err names the family of one of receipts, and a bare ID that can be its member.
func (b *modelBank) isUnresolvedImportError(err error, receipts []*receipt.Receipt) bool {
	for _, signed := range receipts {
		first := cmp.Or(signed.Replaced, signed)
		if first.RequestID == b.bareReplacement.Replaced.RequestID && strings.Contains(err.Error(), fmt.Sprintf("%q replaces %q", b.bareReplacement.RequestID, first.RequestID)) {
			return true
		}
		for _, imported := range b.bareIDReceipts {
			expected := fmt.Sprintf("%q was imported without its message, and may replace %q", imported.RequestID, first.RequestID)
			if imported.KeyID == first.KeyID && imported.Proof.Index > first.Proof.Index && strings.Contains(err.Error(), expected) {
				return true
			}
		}
	}
	return false
}

func (b *modelBank) takeBackup() {
	backup := b.copyLedger()
	b.backups, b.isSuccessorByDirectory[backup.directory] = append(b.backups, backup), b.isSuccessorByDirectory[b.directory]
}

func (b *modelBank) bookBatches(batches []Batch) {
	for _, batch := range batches {
		if batch.Number != b.lastBatch+1 {
			b.t.Fatalf("batch %d follows batch %d", batch.Number, b.lastBatch)
		}
		text := assert.RequireValue(os.ReadFile(batch.Path))
		for line := range bytes.Lines(text) {
			b.bookPayout(assert.RequireValue(receipt.ParseRecord(bytes.TrimSpace(line))))
		}
		assert.RequireNoError(b.t, b.useLedger(func(ledger *Ledger) (err error) {
			for _, requestID := range ledger.ListOmittedPayouts(batch.Number) {
				b.returnSizes[requestID] = ledger.GetReturnLogSize(requestID)
			}
			text, err = os.ReadFile(ledger.getBatchPath(batch.Number - ledger.batches[0].Number))
			return err
		}))
		b.lastBatch, b.historyHash, b.bookedLines = batch.Number, b.getHistoryHash(batch.Number), append(b.bookedLines, text...)
	}
}

func (b *modelBank) refusePayouts(receipts ...*receipt.Receipt) {
	var batches []Batch
	assert.RequireNoError(b.t, b.useLedger(func(ledger *Ledger) (err error) {
		options := b.getOptions()
		options.UnbookedBatches = b.listUnbookedBatches(ledger)
		_, batches, err = ledger.RecordRefusals(b.t.Context(), bytes.NewReader(formatReceipts(receipts...)), options)
		return err
	}))
	b.bookBatches(batches)
}

// createFirstOrSuccessor creates a ledger at b.directory.
func (b *modelBank) createFirstOrSuccessor() {
	config := Config{Bank: b.name, Policy: b.Policy, Keys: parseKeys(b.keysText), Paid: strings.NewReader(strings.Join(b.paidLines, "\n")), IsFirstLedger: b.lastBatch == 0}
	if b.lastBatch > 0 {
		config.Booked, config.LastBatch = strings.NewReader(cmp.Or(string(b.bookedLines), noBookedLines)), b.lastBatch
		config.HistoryHash, config.HasChangedKeys = b.historyHash, true
	}
	if len(b.refused) > 0 {
		config.Refused = bytes.NewReader(formatReceipts(b.refused...))
	}
	assert.RequireNoError(b.t, b.createFromConfig(&config))
	b.isSuccessorByDirectory[b.directory] = config.LastBatch > 0
}

// recoverLedger replaces the ledger by backup, however old that is, or by a successor if that
// is nil or refuses to run. It returns whether it created one.
func (b *modelBank) recoverLedger(backup *testBank, clockOffset time.Duration) (isSuccessor bool) {
	assert.RequireNoError(b.t, os.RemoveAll(b.directory))
	if backup != nil {
		assert.RequireNoError(b.t, os.CopyFS(b.directory, os.DirFS(backup.directory)))
		b.isSuccessorByDirectory[b.directory] = b.isSuccessorByDirectory[backup.directory]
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
	return backup == nil
}
