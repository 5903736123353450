# Tests of the SDK's queue failed on a busy machine

Status: fixed. Rank 2.

**Found by** a run of the CI script.

**How it showed.** `TestCallThatLeavesTheQueueSendsNothing` waited in vain for two calls to queue, once in CI and in 4 of 48 processes that ran it six times each on eight busy cores.

**Cause.** The test took one batch of 15,000 for a full window. Its small requests cost 0.7 each, and the first window follows the first ping, so a ping of 150 ms left room. The SDK then rightly admitted both calls.

**Fix.** The test adds batches until one has to wait. Its assertions are unchanged, and `TestOverloadedCallSendsNothing` shares the helper. A first attempt compared the count with the reported limit, overlooked the cost, and failed as often.

The same stress failed `TestMissingQuorumNamesTheParties`, at 97c0637 too. We first blamed the order in which the dispatcher reads its quorum, and changing that made no difference.
A stopped fake party had released its port, another test's party with the same key took it, and the client regained a quorum. A stopped party now keeps its port.

With 40 copies of the package on 12 cores, some of its tests still exceed their timeouts or counts: `TestBatchSizeLimits`, `TestKeyQueryIsRepeatedOnlyAfterItsAnswer` and a few others. We left those.

**Cost.** None.

**Test.** The three tests above.
