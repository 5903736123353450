# One large batch delayed every other call of its gateway by 4 s

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** Beside one batch of 15,000 messages of 3,000 bytes, single payouts took up to 4.2 s.

**Cause.** The batch started all its envelopes at once. They waited for a budget of bytes that all calls shared in order, and then on the connections.

**Fix.** The batch is sent as its credits return, and small calls are admitted first. Each class of calls has its own budget of bytes, and a much smaller large call takes turns with the batch.
The slowest single payout then took 1.2 s, and the batch 4.9 s.

A request that was never sent gets `overloaded` as its own result. `custody sign` and `custody keys create` repeat only those, and restart their retry timeout whenever a call has made progress.

**Test.** `TestBatchOfLargeMessagesDoesNotFillTheLinks`, `TestSmallerLargeCallTakesTurnsWithAStartedOne`, `TestRowsThatABusyClusterDidNotTakeRestartTheRetryTimeout` and `TestKeysThatABusyClusterDidNotTakeAreSentAgain`.
