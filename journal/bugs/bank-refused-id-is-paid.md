# The ledger paid an ID that it had printed as refused

Status: fixed. Rank 2.

**Found by** a model that tested the bank's procedures.

**How it showed.** A backend named a replacement in `replaces`, instead of the first payout. `bank refuse` on that receipt printed the replacement's ID as refused, and `bank accept` then paid it.

**Cause.** The ledger looked up only the ID of a payout's first payout among the refusals.

**Fix.** It also looks up the payout's own ID. The rejection names any paid member first, and otherwise says that the first payout is not refused, so that nobody reissues under a fresh ID.

**Cost.** None.

**Test.** `TestRefusedIDIsNotPaidAsAReplacement` in `bank` failed before the fix.
