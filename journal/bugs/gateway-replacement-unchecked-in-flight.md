# The gateway signs an unpayable replacement while its first payout is in flight

Status: fixed. Rank 2.

**Found by** a model that tested the gateway.

**How it showed.** Replacements that named another bank were sent a few milliseconds after their first payouts. 34 to 38 of 40 were signed, and used up their IDs. No bank would pay them.

**Cause.** After a lookup had answered `not_found`, the gateway sent the replacement unchecked. By then the first payout was logged, and the parties compare only the keys.

**Fix.** The gateway itself refuses a replacement whose first payout is not logged, unless the replacement is logged. The script now shows 0 of 40.
A first payout that is `archived` still cannot be compared, unless the same call contains it. The bank then rejects an unpayable replacement.

**Test.** `TestReplacementIsCheckedOnlyAgainstALoggedPayout` in `internal/gateway`.
