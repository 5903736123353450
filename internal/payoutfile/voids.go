package payoutfile

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
)

// voidCheck finds the receipts that no bank will pay. A void revokes its submitter, and
// its submission ends protocol.MaxClockSkew after it is logged. So a void from before the
// run covers no entry from cutoffMS on, and a first run asks for no voids.
type voidCheck struct {
	cutoffMS uint64
	// getVoids is nil if the check is off.
	getVoids func() (governance.Voids, error)
	fetchErr error
	voidRows RowErrors
}

func newVoidCheck(ctx context.Context, options *Options) *voidCheck {
	c := &voidCheck{cutoffMS: uint64(time.Now().Add(-protocol.MaxClockSkew).UnixMilli())}
	if options.FetchVoids != nil {
		c.getVoids = sync.OnceValues(func() (governance.Voids, error) { return options.FetchVoids(ctx) })
	}
	return c
}

func (c *voidCheck) checkRow(row *batchRow) {
	if row.receipt == nil || c.getVoids == nil {
		return
	}
	entry, err := receipt.ParseRequestEntry(row.receipt.Entry)
	if err != nil || entry.TimestampMS >= c.cutoffMS {
		return
	}
	var voids governance.Voids
	voids, c.fetchErr = c.getVoids()
	if void := voids.FindVoid(&entry); void != nil {
		c.voidRows.addError(&RowError{Line: row.line, Cause: fmt.Errorf("request_id %q is void: %s", row.RequestID, void)})
	}
}

// getError returns nil only if no row is void.
func (c *voidCheck) getError() error {
	if c.fetchErr != nil {
		return fmt.Errorf("the receipts are saved, but some rows were logged before this run, and it is unknown whether they are void; "+
			"repeat the command when the parties' public log is reachable, or pass --skip-void-check: %w", c.fetchErr)
	}
	if c.voidRows.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d rows have a receipt but are void, so no bank will pay them any more; "+
		"a bank may have paid them before, so reissue each only with a new request_id and the first one in the column replaces\n%w", c.voidRows.Count, &c.voidRows)
}
