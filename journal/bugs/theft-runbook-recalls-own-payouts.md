# The runbook for a stolen key had the banks recall the platform's own payouts

Status: fixed. Rank 1.

**Found by** a model that tested the clients and the bank's procedures.

**How it showed.** Three payouts were logged and paid on the day of a theft, before its time. The runbook called all three the thief's, had the banks recall them, and reissued none (2 of 2 runs).

**Cause.** Step 1 exported the payouts since the theft, and step 2 compared whole days. Step 2 also used the table, which lists only 20 differences of each kind.

**Fix.** Both steps cover the same days, and step 2 writes CSV. Only an unexpected payout that is void counts as the thief's. Any other shows an incomplete file or an older theft. Step 5 omits payouts that are already reissued, of which the longer file has more.

**Cost.** A larger export.

**Test.** `TestStolenKeyProcedurePaysEachDebtOnce` has a payout before the theft. It fails with the file of the old step 1. The fix is text, which the test follows but does not read.
