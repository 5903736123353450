# A new return satisfied the mark of a lost one

Status: fixed. Rank 1.

**Found by** a model that tested the marks on the real programs. [The decision](../bank-stopped-payouts.md#a-recovery-that-skips-the-returns) had noted the case.

**How it showed.** A bank stopped a payout and stored its mark. It restored an earlier backup, skipped the repetition of that return, and recorded the return of another payout while the log still had the same size.
The ledger then had one return at that size, and listed the stopped payout.

**Cause.** A mark counted the returns at a log size, and did not name them. That also caused [two](bank-omission-satisfies-mark.md) [earlier](bank-second-mark-cannot-be-met.md) bugs.

**Fix.** A mark has 48 bits of a hash of each stopped payout's ID, and a ledger runs only if it has a return for each. The counting, and the records of a return's further log sizes, are deleted. [The options](../bank-stopped-payouts.md#marks-that-name-their-payouts).

A `bank return` that met one lapsed return also exited before it printed the marks of the others, which it had recorded. It now prints them, and still exits with 1.

**Cost.** The stored hash grows by 12 characters for each stopped payout. Over about 10,000 of them need `--history-hash @FILE`.

**Test.** `TestNewReturnDoesNotSatisfyTheMarkOfALostOne` and `TestLedgerRunsExactlyIfItHasEveryStoppedPayout` in `bank` fail without the fix. `TestMarksStopARestoredLedgerInAQuietLog` runs the commands.
Three tests had asserted the counts: that a second size needs its own repetition, that an omitted payout is counted, and that one payout's mark covers another. They now assert the named payouts, with the same refusals for a missing return.
