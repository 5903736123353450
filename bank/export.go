package bank

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"strings"

	"github.com/purlane/custody/internal/iso20022"
	"github.com/purlane/custody/internal/scheme"
	"github.com/purlane/custody/receipt"
)

// ErrEmptyBatch means that a batch has no payout, as that of a refusal. No pain.001 file can be empty.
var ErrEmptyBatch = iso20022.ErrNoPayouts

// exportIDFormat has a batch's number, an offset in it and a hash of the request ID, in at most 34 characters.
const exportIDFormat = "%d-%d-%x"

// formatExportID returns the InstrId of the payout at a location. Its number and offset make it
// unique among the batches of a ledger and its successors, and its hash among those of other ledgers.
func (l *Ledger) formatExportID(requestID string, at location) string {
	hash := sha256.Sum256([]byte(requestID))
	return fmt.Sprintf(exportIDFormat, l.getBatchNumber(at.getBatch()), at.getOffset(), hash[:6])
}

// selectEndToEndID returns the identifier that the beneficiary sees, and that a return quotes.
func selectEndToEndID(payout *receipt.Payout, exportID string) string {
	if payout.EndToEndID == "" && (!scheme.IsIdentifier(payout.RequestID) || payout.RequestID == iso20022.NotProvided) {
		return exportID
	}
	return cmp.Or(payout.EndToEndID, payout.RequestID)
}

// ExportBatch writes a batch as an ISO 20022 pain.001.001.09 document, which has the same bytes
// each time. It writes nothing if the batch is damaged, or has a payout without a scheme.
//
// It leaves out the payouts of ListOmittedPayouts. Until a run has stated that the batch is booked,
// it fails with ErrStoppedPayouts if the ledger knows that another may be void, returned or expired.
func (l *Ledger) ExportBatch(output io.Writer, number int) error {
	if l.err != nil {
		return l.err
	}
	ordinal := number - l.batches[0].Number
	if ordinal < 1 || ordinal > l.getLastOrdinal() {
		return fmt.Errorf("this ledger has not written batch %d; its batches follow %d and end with %d", number, l.batches[0].Number, l.getLastBatch())
	}
	if number > l.lastBooked {
		if err := l.checkBookable(ordinal, ordinal); err != nil {
			return err
		}
	}
	batch := &l.batches[ordinal]
	return iso20022.WriteInitiation(output, &iso20022.Initiation{
		MessageID: fmt.Sprintf("%d-%s", number, strings.ToUpper(batch.historyHash[:14])),
		CreatedAt: batch.committedAt,
		Bank:      l.bankName,
		VisitPayouts: func(visit func(*receipt.Payout, string) error) error {
			return l.scanBookablePayouts(ordinal, func(payout *receipt.Payout, _ []byte, offset int64) error {
				if payout.Scheme == "" {
					return fmt.Errorf("request_id %q has no scheme and no debtor's account, which pain.001 needs; book the file that `custody bank accept` lists instead", payout.RequestID)
				}
				exportID := l.formatExportID(payout.RequestID, newLocation(ordinal, offset))
				payout.EndToEndID = selectEndToEndID(payout, exportID)
				return visit(payout, exportID)
			})
		},
	})
}
