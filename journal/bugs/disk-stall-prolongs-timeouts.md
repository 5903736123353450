# One disk stall lengthened the leader timeouts for six times its duration

Status: fixed. Rank 2.

**Found by** a model that [checked the promises](../final-check-power-loss.md) on real processes.

**How it shows.** Two parties had fsyncs of several seconds, and then recovered. Half a minute later one of them still logged a leader timeout of 24 s. When two other parties were paused, all had 8 s or more.
In the simulation, one fsync takes 20 s, and the leader and its successor are paused 4 s after its end. The p99 was then 5.1 s, with five honest parties and fast disks.

**Cause.** A party reported its longest wait for the vote log for six times that wait, without a bound. Its own timeouts and retries used that value, and so did its peers' once they needed it for a quorum.
The value also ended only with a later fsync, which a leader that proposes nothing never causes.

**Fix.** A wait is reported for at most 2 s. After that it counts as at most 333 ms, whether or not another fsync follows. The first change alone left a p99 of 2.8 s beside two leaders that send only probes.
Nothing changes for waits of up to 333 ms, which include the disks for which the latency is promised.

**Test.** `TestFaultyLeadersAfterDiskStallKeepPromisedLatency` and `TestDiskStallExpiresWithoutLaterFsync` in `internal/replica/ordering/consensus`.
