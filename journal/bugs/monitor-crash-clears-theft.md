# A crash just after an alert forgot that a row had contradicted the payout

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the ledger and the monitor.

**How it showed.** The monitor was killed 1 s after `unknown_payout`, and the row got a fresh ID before its restart. It then accepted the thief's payout by its listed ID.

**Cause.** `keys.json` was saved every 10 s, which is enough only for what the next run can read again.

**Fix.** It is also saved before the first report of such a payout, and when a reported one gets its row (`TestLaterRowOfAnUnknownPayoutIsSavedAtOnce`).

**Cost.** One save in each pass that finds one.

**Test.** `TestContradictionIsSavedBeforeItsAlert` in `internal/verify/monitor` failed before the fix.
