# With parties down, the others run more log key sessions than the release allowed

Status: deliberate. Rank 2.

**Found by** a model that compared the tests with those of the release.

**How it showed.** The test of 97c0637 allows four sessions for each running party in 2.1 s. Five parties now run 26 instead of 20, and a party alone 22 instead of 4.

**Cause.** A party [takes over the slots](stale-published-checkpoint.md) of its stopped predecessors. The cluster as a whole runs one session in each slot, as it does with seven parties.

**Why it stays.** Two limits contradict each other. The release kept its limit on sessions by letting a checkpoint become 300 or 700 ms old, and had raised the earlier limit of 100 ms for that.
With 100 ms, the test accepts a checkpoint up to 145 ms old, so 2.1 s need at least 14 sessions of a party alone, where the release allows 4. We kept the limit that a reader of the log can observe, and changed no code.

**Cost.** The successor of two stopped parties coordinates 4.3 sessions a second instead of 1.4.

**Tests.** The expected failure with the release's limits was deleted, because no implementation can pass both it and the test of the checkpoint's age.
`TestPublishersShareSessionsAndEachSufficesAlone` now bounds each party instead of their sum: four sessions, and three more for each stopped predecessor.
