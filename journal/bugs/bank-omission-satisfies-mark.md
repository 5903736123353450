# The omission of a void payout satisfied the mark of another payout's return

Status: fixed. Rank 1.

**Found by** a model that tested the [marks](bank-late-return-pays-twice.md) on real processes.

**How it showed.** A run omitted a void payout at log size 53, and the bank backed up its ledger. It then stopped a second payout at the same size, and stored the mark `+1@53`.
The restored backup passed that mark and listed the stopped payout. After the repeated return, it accepted the replacement too.

**Cause.** A mark did not count the returns of omissions, but its check did. The same gap had a second form: the return of a booked payout at a marked size printed no mark, so its repetition could stand in for the stopped payout's.

**Fix.** A mark counts every return at its log size, and `bank return` prints a new mark for any return at a size that needs one.
Skipping the omissions in the check would not have sufficed, because a successor gets them as ordinary repeated returns.

**Cost.** A backup from before such an omission needs that payout's return repeated too, although a run would have found the void again.

**Test.** `TestOmissionDoesNotSatisfyTheMarkOfAnotherReturn` and `TestReturnOfABookedPayoutDoesNotSatisfyAnEarlierMark` in `bank`.
`TestHashOfAnEarlierBatchKeepsTheMark` expected the count without the omission, and now expects it with.

**Later,** [marks named their payouts](bank-new-return-meets-lost-mark.md), which replaced this fix and removed its cost.
