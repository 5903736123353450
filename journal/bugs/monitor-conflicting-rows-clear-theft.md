# The first of two conflicting rows cleared a theft

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the ledger and the monitor.

**How it showed.** An export had two rows for a reported payout's ID, the first with the logged amount. The alert cleared for good, although no valid file ever listed that amount.

**Cause.** Only the second row counted as invalid. [Using valid rows from the start](monitor-invalid-row-at-start.md) brought this to a single pass too.

**Fix.** An ID with conflicting rows matches no receipt.

**Cost.** None.

**Test.** `TestConflictingRowsYieldTheHashOfNeither` in `internal/payoutfile` failed before the fix.
