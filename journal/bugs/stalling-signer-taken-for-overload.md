# A stalling signer was taken for an overload

Status: fixed. Rank 2.

**Found by** a model's review of the design, as the likely cause of the [rehearsal's](../target-rehearsal.md) refusals.

**How it showed.** 400 clients sent 100,000 payouts/s while one party was paused, and another's signer for 1.5 s of every 3 s. On busy hosts the release refused 467,420 of 2.4 million requests.

**Cause.** Every party counted the client's wait for the staller as its own queue, and reported saturation. A saturated client stopped hedging, which lengthened that wait.

**Fix.** A party measures only its own queue, and hedges have a budget that no signal switches off. [The design entry](../stalling-signer.md) has the variants and the measurements.

**Tests.** `TestWindowFollowsQueueingDelayAndNotCommitTime`, `TestStallerThatAnswersInBurstsCostsOneHedge` and `TestStarvedPartiesCauseFewExtraSessionsAtAnyLoad`.
