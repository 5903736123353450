package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/purlane/custody/bank"
	"github.com/purlane/custody/internal/platform/process"
)

type bankReturnCommand struct {
	Ledger  ledgerFlags `embed:""`
	LogSize uint64      `placeholder:"N" help:"Only to repeat returns after a restore: the log size that this command printed for them. The ledger may then lack a payout, and never pays it."`
	epochURLFlags
	File          string          `placeholder:"FILE" help:"An ISO 20022 pacs.004 file with the returns, in place of request IDs. All of them are recorded, or none."`
	LastBatch     *int            `placeholder:"N" help:"The last batch that the payment system has taken, as for accept. A file needs it if a return lacks the exported InstrId."`
	HistoryHash   historyHashFlag `placeholder:"HEX" help:"The stored history hash of that batch, as for accept."`
	NoHistoryHash bool            `help:"State that the payment system has stored no hash of that batch."`
	RequestIDs    []string        `arg:"" optional:"" name:"request-id" help:"The request IDs of the payouts."`
}

func (c *bankReturnCommand) readFile(ctx context.Context, ledger *bank.Ledger) ([]string, error) {
	input, err := process.OpenInput(ctx, c.File)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	requestIDs, err := ledger.ReadReturnFile(input)
	if err != nil {
		return nil, fmt.Errorf("no return is recorded: %s: %w", c.File, err)
	}
	return requestIDs, nil
}

func (c *bankReturnCommand) Run(ctx context.Context) error {
	if (c.File == "") == (len(c.RequestIDs) == 0) {
		return errors.New("expected either request IDs or --file")
	}
	if c.LastBatch == nil && (c.HistoryHash != "" || c.NoHistoryHash) {
		return errors.New("--history-hash and --no-history-hash need --last-batch")
	}
	ledger, err := bank.Open(c.Ledger.State)
	if err != nil {
		return err
	}
	defer ledger.Close()
	if c.LastBatch != nil {
		if err := ledger.CheckHistory(bank.AcceptOptions{LastBatch: *c.LastBatch, HistoryHash: string(c.HistoryHash), HasNoHistoryHash: c.NoHistoryHash}); err != nil {
			return fmt.Errorf("no return is recorded: %w", err)
		}
	}
	if c.File != "" {
		if c.RequestIDs, err = c.readFile(ctx, ledger); err != nil {
			return err
		}
	}
	newCount, err := ledger.RecordReturnsWithOptions(ctx, bank.ReturnOptions{LogSize: c.LogSize, EpochURLs: c.From}, c.RequestIDs...)
	switch {
	case errors.Is(err, bank.ErrLapsedReturn):
		c.RequestIDs = slices.DeleteFunc(c.RequestIDs, func(requestID string) bool { return ledger.GetReturnLogSize(requestID) == 0 })
		if len(c.RequestIDs) == 0 {
			return err
		}
	case err != nil && c.File == "" && strings.EqualFold(filepath.Ext(c.RequestIDs[0]), ".xml"):
		return fmt.Errorf("%w; pass a pacs.004 file with --file", err)
	case err != nil:
		return err
	}
	return errors.Join(err, c.printReturnsAndMarks(ledger, newCount))
}

func (c *bankReturnCommand) printReturnsAndMarks(ledger *bank.Ledger, newCount int) error {
	if err := printReturns(ledger, c.RequestIDs, newCount); err != nil {
		return err
	}
	marks, err := ledger.FormatReturnMarks(c.RequestIDs...)
	if err != nil {
		return fmt.Errorf("the returns are recorded, so repeat the command to print their mark: %w", err)
	}
	if marks != "" {
		fmt.Fprintf(os.Stderr, "Unless the batches of all these payouts are booked, append %s to the history hash in the payment system now, and pass it to each run, even beside --no-history-hash. It stops a recovered ledger that lacks these returns.\n", marks)
	}
	numbers, err := ledger.ListBatchesWithReturns()
	for _, number := range numbers {
		fmt.Fprintf(os.Stderr, "Batch %d has a returned payout. If it is not booked yet, discard the listed files, exports and history hashes of all unbooked batches, repeat `custody bank accept`, "+
			"and tell the platform only after the booking.\n", number)
	}
	return err
}

func printReturns(ledger *bank.Ledger, requestIDs []string, newCount int) error {
	var lines strings.Builder
	conclusion := " Each permits one replacement that is logged after it."
	for _, requestID := range requestIDs {
		if logSize := ledger.GetReturnLogSize(requestID); logSize > 0 {
			fmt.Fprintf(&lines, "%q is returned at log size %d\n", requestID, logSize)
		}
		reason, err := ledger.CheckReplaceable(requestID)
		if err != nil {
			return fmt.Errorf("the returns are recorded, so repeat the command to print them: %w", err)
		}
		if reason != nil {
			conclusion = ""
			fmt.Fprintf(&lines, "The return of %q permits no replacement: %v\n", requestID, reason)
		}
	}
	_, err := fmt.Printf("Returns recorded now: %d, earlier: %d.%s\n%s", newCount, len(requestIDs)-newCount, conclusion, &lines)
	return err
}
