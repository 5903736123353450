package signing

import (
	"context"
	"fmt"
	"slices"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/payoutfile"
	"github.com/purlane/custody/receipt"
)

// recordSubmitter lets checkVoids skip the output if no void names a submitter of its receipts.
func (r *signingRun) recordSubmitter(signed *receipt.Receipt) error {
	entry, err := receipt.ParseRequestEntry(signed.Entry)
	if err == nil && !r.submitterIDs[string(entry.SubmitterID)] {
		r.submitterIDs[string(entry.SubmitterID)] = true
	}
	return err
}

// checkVoids returns nil only if no receipt of the output is void. It fetches the voids after
// the last receipt has arrived, so it knows every void that was logged before or during the run.
func (r *signingRun) checkVoids(ctx context.Context) error {
	if r.options.FetchVoids == nil || len(r.submitterIDs) == 0 {
		return nil
	}
	var voids governance.Voids
	err := retryCall(ctx, r.options.RetryTimeout, func() (err error) {
		voids, err = r.options.FetchVoids(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("the receipts are saved, but it is unknown whether they are void; "+
			"repeat the command when the parties' public log is reachable, or pass --skip-void-check: %w", err)
	}
	if !slices.ContainsFunc(voids, func(void governance.Void) bool { return r.submitterIDs[void.SubmitterID] }) {
		return nil
	}
	var voidRows payoutfile.RowErrors
	err = r.output.visitReceipts(func(row *payoutfile.Row, signed *receipt.Receipt) {
		// Only a damaged line of the old output can fail to parse, and its row has no receipt.
		entry, err := receipt.ParseRequestEntry(signed.Entry)
		if void := voids.FindVoid(&entry); err == nil && void != nil {
			voidRows.AddError(&payoutfile.RowError{Line: row.Line, Cause: fmt.Errorf("request_id %q is void: %s", row.RequestID, void)})
		}
	})
	if err != nil || voidRows.Count == 0 {
		return err
	}
	return fmt.Errorf("%d rows have a receipt but are void, so no bank will pay them any more; "+
		"omit any that you have already reissued or withdrawn; a bank may have paid the others, so reissue each only with a new request_id and the first one in the column replaces\n%w", voidRows.Count, &voidRows)
}
