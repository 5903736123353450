# A table could list a thief's payout as the user's own

Status: fixed. Rank 2.

**Found by** a model that tested reconciliation, by reading.

**How it showed.** It was shown only in a test of the package. After 20 unexpected or different payouts, the table listed a further one only as `void payout`, which the manual takes for the user's own. The runbook uses CSV, and was not affected.

**Cause.** The limit applied to each kind by itself.

**Fix.** Once the table omits an unexpected or a different payout, it lists no more void payouts or entries without a receipt.

**Cost.** Such a table is shorter.

**Test.** `TestTableListsNoPayoutAloneWhoseOtherDifferenceItOmits` in `internal/verify/reconcile` failed without the fix.
