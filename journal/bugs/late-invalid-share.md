# An invalid share that arrives late is not blamed

Status: open. Rank 2.

**Found by** a model that [reviewed signing](../review-signing.md).

**How it showed.** A party whose invalid share arrives after another session has produced the signature is avoided as late, but not named as faulty. The share is never used.

**Cause.** The coordinator checks single shares only when their sum fails, and forgets a batch once it is signed.

**Options.** Keeping the packages and checking every late share would cost a verification for each hedged session, which a slow honest party causes too. A liar gains nothing but its reputation, so we did not build it.

**Test.** `TestLateInvalidShareIsBlamed` in `client` is an expected failure.
