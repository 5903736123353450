# The calls of an outage leave a backlog

Status: deliberate. Rank 2.

**Found by** a model that compared the tests with their earlier versions.

**How it showed.** `TestOutageLeavesNoBacklog` once required no refusal and a p99 of 1 s after an outage of 8 s. It was later changed to omit the calls that arrived during the outage. In its original form it gets 4,968 refusals and a p99 of 7.35 s.

**Cause.** Calls used to be refused after 1.2 s of a stall. They now wait for up to 7 s, so the calls of the outage are answered late, and the oldest expire as it ends. Later calls are not delayed, which `TestBacklogOfAnOutageDelaysNoLaterCall` checks.

**Options.** Refusing early again would pass this test, but a stall of 2 s would then fail every call that now succeeds, and the released manual promises the wait. We changed nothing. The promise of 2 s does not cover a time without a quorum.

**Why it stays.** Without a quorum, requests may be refused or delayed, and the release already delays them and lacks this test. The test requires that no call of the outage is answered or refused later than 1 s after it. About 84,000 requests wait then, and that second has room for 4,000, so the rest would have to be refused before their documented 7 s. No system passes both it and the test of that wait.

**Test.** `TestBacklogOfAnOutageDelaysNoLaterCall` and `TestBacklogOfAnOutageDelaysNoCallAfterOneSecond` in `internal/sdk` run that outage, and check what the [reference](../../docs/reference/sdk.md#stalls-and-overload) promises. `TestOutageLeavesNoBacklog`, which contradicted them, is deleted.
