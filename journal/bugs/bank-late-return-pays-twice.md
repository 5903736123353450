# A recovery that skipped the returns paid a stopped payout, and then its replacement

Status: fixed. Rank 1.

**Found by** a model, as a remark on the [previous fix](review-recovery-pays-stopped-payout.md). Another model reproduced it on real processes, and found the second payment.

**How it showed.** A bank recorded the return of a payout of an unbooked batch, restored an earlier backup, and ran `accept` before it repeated the return. The run listed the stopped payout, and the bank booked it.
The bank then repeated the return with `--log-size`, and the ledger accepted the replacement too. Every command exited with 0.

**Cause.** Nothing that a run gets from the payment system covered that return. A repeated return was also taken on trust, although the ledger had listed its payout later.

**Fix.** `bank return` prints a mark, which the payment system appends to its history hash, and no run starts without the marked returns. Independently, the journal has the log's size at each listing.
A return with a smaller size counts only if the batch omits the payout. See [the options](../bank-stopped-payouts.md#a-recovery-that-skips-the-returns), and what remains for a bank that stores no mark.

**Cost.** The journal has version 4, and one more record for each run that lists a batch again. A stored hash can be longer than 64 characters.

**Test.** `TestMarkStopsRecoveredLedgerUntilItHasEveryReturn`, `TestReturnThatIsRepeatedAfterTheBookingPermitsNoReplacement` and `TestHashOfAnEarlierBatchKeepsTheMark` in `bank`.
The scenario of `TestCrashAtEverySyncLosesAndRepeatsNothing` was itself this sequence, because it signed its replacement first. Its first run now sees the log as it was before the return.
