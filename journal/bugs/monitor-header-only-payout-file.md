# A payout file without rows hid a thief's payouts

Status: fixed. Rank 2.

**Found by** a model that tested the bank and the monitors.

**How it showed.** With only a header in `--expected`, the monitor raised `unverified` before and after a theft, and `reconcile` listed none of the thief's IDs.

**Cause.** Validation refused a file without rows for every caller.

**Fix.** Only signing refuses it.

**Cost.** None.

**Test.** `TestOnlySigningRefusesFileWithoutRows` in internal/payoutfile, which failed before the fix.
