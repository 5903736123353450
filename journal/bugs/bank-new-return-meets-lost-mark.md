# A new return satisfies the mark of a lost one

Status: open. Rank 2.

**Found by** a model that tested the marks on the real programs. [The decision](../bank-stopped-payouts.md#a-recovery-that-skips-the-returns) had noted the case.

**How it shows.** A bank stops a payout and stores its mark. It restores an earlier backup, skips the repetition of that return, and records the return of another payout while the log still has the same size.
The ledger then has one return at that size, and lists the stopped payout. If the bank later repeats the lost return, the ledger [rejects the replacement](bank-erased-mark-pays-twice.md) unless the backup lacked the batch.

**Cause.** A mark counts the returns at a log size, and does not name them.

**Not tried.** A mark could also have a digest of the returned IDs. Marks at one size accumulate, so the ledger would have to match each against a subset of its returns, whose order a recovery need not keep.

**Test.** `TestNewReturnDoesNotSatisfyTheMarkOfALostOne` is expected to fail.
