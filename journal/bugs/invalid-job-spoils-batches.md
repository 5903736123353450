# One coordinator's invalid jobs made a signer check everybody's jobs twice

Status: fixed. Rank 2.

**Found by** a model that read the signer's batches. It was not run on real processes.

**How it showed.** No other job could be refused or get a wrong share, since a failed batch is checked again one job at a time. But one invalid payout in each batch undid its gain, and the time was charged by items, so almost all to the honest accounts.
And up to 64 jobs with false cosignatures could hold the only worker of the log key for one batch.

**Cause.** An account joined batches whatever its earlier jobs had been.

**Fix.** After a job fails the gate's check, that account's jobs run alone for a minute, and so at its own expense. A missing share is no such failure.

**Cost.** An honest account whose job fails, for example with a checkpoint of another epoch, loses the gain of batches for that minute.

**Tests.** `TestAccountWithAnInvalidJobSharesNoLaterBatch` and `TestAccountWithFalseCosignaturesHoldsTheLogKeyForOneJob`.
