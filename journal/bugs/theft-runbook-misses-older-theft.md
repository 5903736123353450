# The runbook for a stolen key missed an older theft under an expected ID

Status: fixed. Rank 2.

**Found by** a model that tested [the previous fix](theft-runbook-recalls-own-payouts.md) of that runbook.

**How it showed.** A thief had taken one of the platform's IDs before the assumed time of the theft. The platform reissued its payout, and the bank then paid the thief's too (2 of 2 runs).

**Cause.** The steps assumed that each of the thief's payouts is void. None concluded from this one that the theft was older.

**Fix.** Step 3 extends the void in that case.

**Cost.** None.

**Test.** `TestStolenKeyProcedureFindsAnOlderTheft` in `test/e2e`. It extends the void only if the runbook says so, and otherwise fails because the bank pays the thief.
