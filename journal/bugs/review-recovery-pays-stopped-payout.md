# A recovered ledger paid a payout that the bank had stopped

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the ledger.

**How it showed.** The bank recorded the return of a payout whose batch was unbooked, and then lost the ledger. In the documented recovery, `bank return --log-size` failed, and the next `accept` listed the payout.
The bank paid the wrong account and rejected the replacement, both with a backup and with a successor.

**Cause.** A return needed an accepted payout, and the recovered ledger lacked the unbooked batch. The design had assumed that a ledger without a return only pays less.
For the same reason, a backup from before an omission passed the history hash, and could export the omitted payout.

**Fix.** With `--log-size`, a return needs only a payout that the log of that size has. The batch that later gets the payout omits it in the same commit, so the history hash covers it once that batch is booked.
An omission writes an empty batch, whose hash covers it. That costs the bank one more booking, and the journal has one more field. See [the options](../bank-stopped-payouts.md#a-return-whose-batch-is-lost).

**Test.** `TestRecoveredLedgerOmitsReturnedPayoutOfLostBatch`, `TestStoppedPayoutOfUnbookedBatchIsOmitted` and the action `stopPayout` of `TestModel` in `bank`.
