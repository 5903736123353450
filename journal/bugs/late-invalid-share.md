# An invalid share that arrives late is not blamed

Status: fixed. Rank 2.

**Found by** a model that [reviewed signing](../review-signing.md).

**How it showed.** A party whose invalid share arrives after another session has produced the signature is avoided as late, but not named as faulty. The share is never used.

**Cause.** The coordinator checks single shares only when their sum fails, and forgot a batch once it was signed.

**Fix.** The coordinator keeps the other sessions of a signed batch for as long as the scheduler expects their results, about 10 s. One that gets all its results is verified like any other, for payout keys and the log key.

**Cost.** One batch verification for each hedged session that completes, off the receipt's path. The rate of hedges is limited. I did not measure it.

**Limit.** A session that another signer refuses or never answers has no sum, and is not verified, whether its shares are late or not. Checking them singly would put the slow verification into each crash of an honest party.

**Test.** `TestLateInvalidShareIsBlamed` in `client` failed without the fix.
