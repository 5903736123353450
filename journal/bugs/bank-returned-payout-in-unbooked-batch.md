# A returned payout of an unbooked batch was listed beside its replacement

Status: fixed. Rank 1.

**Found by** a model that followed the guide after a run that could not print its batch.

**How it showed.** The bank recorded the return of a payout that it had not booked. The next `accept` listed both that batch and the replacement, and `refuse` listed the batch of the payout that it refused.

**Cause.** Listing and export ignored returns, and nothing could leave a payout out of a batch.

**Fix.** No command lists or exports such a batch until the bank states that it is booked or unbooked. An unbooked one is then listed without the payout: see [the design](../bank-stopped-payouts.md). The run stops until somebody makes that statement. The journal has version 3, and a run with a new `--last-batch` writes it once more.

**Test.** `TestStoppedPayoutOfUnbookedBatchIsOmitted` and `TestBookedPayoutIsNeverOmitted` in bank.
