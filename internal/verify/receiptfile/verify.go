package receiptfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/receipt"
)

// Options configures VerifyFile. Only Failures is required.
type Options struct {
	// Failures receives one line for each invalid line of the file.
	Failures io.Writer
	// Payouts receives the record of each distinct valid payout, one a line. If it is set,
	// a line that is no payout, is a replacement or lacks its instruction is invalid.
	Payouts io.Writer
	// CheckPayout is a further condition for a payout in Payouts.
	CheckPayout func(*receipt.Payout) error
}

// Counts counts the valid lines of a file.
type Counts struct {
	ReceiptCount, CancellationCount int
	// PayoutCount counts the lines written to Options.Payouts.
	PayoutCount int
}

func (c Counts) String() (text string) {
	if c.ReceiptCount > 0 {
		text += fmt.Sprintf("%[1]d of %[1]d receipts are valid\n", c.ReceiptCount)
	}
	if c.CancellationCount > 0 {
		text += fmt.Sprintf("%[1]d of %[1]d cancellations are valid; a cancellation authorizes no payment\n", c.CancellationCount)
	}
	if c.PayoutCount > 0 {
		text += fmt.Sprintf("Distinct payouts: %d\nThis is not sufficient for paying: `custody bank accept` also checks the key, the voids and the earlier payments.\n", c.PayoutCount)
	}
	return text
}

func (o *Options) checkLine(line *Line) error {
	switch {
	case line.Err != nil || o.Payouts == nil:
		return line.Err
	case line.Cancellation != nil:
		return errors.New("a cancellation is not a payout")
	}
	payout, err := line.Receipt.ParsePayout()
	if err := cmp.Or(err, payout.CheckWithoutLedger()); err != nil || o.CheckPayout == nil {
		return err
	}
	return o.CheckPayout(&payout)
}

// VerifyFile verifies the receipts and cancellations in the file at path. The
// error is nil only if the file has at least one and all are valid.
func VerifyFile(ctx context.Context, policy *receipt.Policy, path string, options Options) (counts Counts, err error) {
	file, err := process.OpenInput(ctx, path)
	if err != nil {
		return counts, err
	}
	defer file.Close()
	// A request ID has one entry, so the index identifies the payout.
	lineCount, invalidCount, printed := 0, 0, IndexSet{}
	err = VerifyLines(ctx, receipt.NewVerifier(policy), file, func(line *Line) (err error) {
		lineCount++
		if failure := options.checkLine(line); failure != nil {
			invalidCount++
			_, err = fmt.Fprintf(options.Failures, "%s: line %d: %v\n", path, line.Number, failure)
		} else if line.Cancellation != nil {
			counts.CancellationCount++
		} else {
			counts.ReceiptCount++
			if options.Payouts != nil && printed.AddIndex(line.Receipt.Proof.Index) {
				counts.PayoutCount++
				_, err = options.Payouts.Write(append(line.Receipt.BuildRecord(), '\n'))
			}
		}
		return err
	})
	switch {
	case err != nil:
		return counts, fmt.Errorf("%s: %w", path, err)
	case invalidCount > 0:
		return counts, fmt.Errorf("%s: %d of %d receipts are invalid", path, invalidCount, lineCount)
	case lineCount == 0:
		return counts, fmt.Errorf("%s contains no receipt", path)
	}
	return counts, nil
}
