# A run after a void listed the void payout for booking

Status: fixed. Rank 1.

**Found by** a model that looked for variants of the returned payout in an unbooked batch.

**How it showed.** A run committed a thief's payout and failed. After the void, the repeated run listed the batch with exit code 0, and the export paid the thief.

**Cause.** Voids were compared only with the receipts that a run had not accepted before.

**Fix.** A run looks up each payout of an unbooked batch that is older than a void, and treats a void one like a returned one: see [the design](../bank-stopped-payouts.md). That costs one request to a party for each payout.

**Test.** `TestStoppedPayoutOfUnbookedBatchIsOmitted` and `TestUnrelatedVoidLeavesBatchBookable` in bank.
