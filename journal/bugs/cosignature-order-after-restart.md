# After a restart and a clock correction, a larger tree gets an earlier time

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the core with shifted clocks.

**How it showed.** A party's clock was 4 s ahead. Its replica was killed and started at once with the correct time, and it cosigned size 44 with a time 2 or 3 s before that of size 43, in 3 of 3 runs.
No program of the product acts on that order, but a checker of witnesses could blame the honest party.

**Cause.** [The last timestamp](core-future-cosignature-sticks.md) was kept only in memory, by each epoch's collector.

**Fix.** The file `cosignature-time.log` holds an upper bound of the party's timestamps, and the collector of each process and epoch starts from it. No timestamp is signed before the bound covers it.
Each second is saved one second in advance, so a cosignature waits for the write only after a pause, a step of the clock, or a write that takes over a second.

**Cost.** A new stored format, and one fsync a second. For less than a second after a restart or a new epoch, a timestamp can be the next second.
As within one process, a bound that is over 10 s ahead of the clock is dropped, since peers would ignore the party until then. That takes a step of over 9 s.

**Considered.** Waiting out the tolerated skew after each start adds seconds to every restart, whose bound is [already missed](restart-return.md). Writing only on demand puts an fsync before one receipt in each second.
My first version replaced a small file at each write. That takes two fsyncs and a free descriptor, and its temporary file can fail a copy of the directory.

**Test.** `TestLargerTreeGetsNoEarlierTimeAfterARestart` failed with a collector that ignored the saved bound. The other tests of `timestamp_bound_test.go` cover a damaged file, a failed write and the advance.
