# Other submitters' batches starved a quiet submitter

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** Beside sixteen batches of 15,000 payouts, single payouts took 4 to 9 s, a third of them got `unavailable`, and a freeze took up to 9.5 s.

**Cause.** Each client could exceed its grant by a whole call, so nothing bounded the sum. Acknowledged envelopes could fill the mempool beyond the level up to which it took a new one, even from an empty account.

**Fix.** Clients follow their grants, and all that do not share one tolerance. An account below its equal share of 32 MiB always has room, and governance has at least 8 MiB. That can add 240 MiB to the mempool with 1,000 submitters.
The slowest single payout then took 1.2 s on five cores. [The design](../large-calls-and-full-mempools.md) has more runs.

**Test.** `TestFullPoolHasRoomForASubmitterBelowItsShareAndForGovernance`, `TestClientsThatIgnoreTheirGrantsShareOneTolerance` and `TestBurstOfLargeCallsIsSignedAtCapacityAndDelaysNoQuietClient`.
