package payoutfile

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/receipt"
)

// voidCheck finds the receipts that no bank will pay. A void revokes its submitter,
// so an entry that this run logs is not void, and a first run asks for no voids.
type voidCheck struct {
	startMS  uint64
	getVoids func() governance.Voids
	voidRows RowErrors
}

func newVoidCheck(ctx context.Context, options *Options) *voidCheck {
	return &voidCheck{startMS: uint64(time.Now().UnixMilli()), getVoids: sync.OnceValue(func() governance.Voids {
		if options.FetchVoids == nil {
			return nil
		}
		voids, err := options.FetchVoids(ctx)
		if err != nil {
			fmt.Fprintf(options.Progress, "Warning: some rows were logged before this run, and it is unknown whether they are void: %v\n", err)
		}
		return voids
	})}
}

func (c *voidCheck) checkRow(row *batchRow) {
	if row.receipt == nil {
		return
	}
	entry, err := receipt.ParseRequestEntry(row.receipt.Entry)
	if err != nil || entry.TimestampMS >= c.startMS {
		return
	}
	if void := c.getVoids().FindVoid(&entry); void != nil {
		c.voidRows.addError(&RowError{Line: row.line, Cause: fmt.Errorf("request_id %q is void: %s", row.RequestID, void)})
	}
}

// getError returns nil if no row is void.
func (c *voidCheck) getError() error {
	if c.voidRows.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d rows have a receipt but are void, so no bank will pay them any more; "+
		"a bank may have paid them before, so reissue each only with a new request_id and the first one in the column replaces\n%w", c.voidRows.Count, &c.voidRows)
}
