# After a restart and a clock correction, a larger tree gets an earlier time

Status: open. Rank 2.

**Found by** a model that tested the fixes of the core with shifted clocks.

**How it showed.** A party's clock was 4 s ahead. Its replica was killed and started at once with the correct time, and it cosigned size 44 with a time 2 or 3 s before that of size 43, in 3 of 3 runs.
No program of the product acts on that order, but a checker of witnesses could blame the honest party.

**Cause.** [The last timestamp](core-future-cosignature-sticks.md) is kept only in memory, by each epoch's collector.

**Considered.** Waiting out the tolerated skew after each start adds seconds to every restart, whose bound is [already missed](restart-return.md). A durable upper bound of the timestamp needs a new stored format, and an fsync
about once a second. It is the fix to try; none was written.

**Test.** `TestLargerTreeGetsNoEarlierTimeAfterARestart` is expected to fail.
