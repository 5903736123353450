# Five running clocks that stepped ahead halted signing after their correction

Status: fixed. Rank 2.

**Found by** a model that tested the core with shifted clocks. This is the part of [the halt after a future block](core-future-block-time-halts.md) that can be prevented.

**How it showed.** Five replicas' clocks were an hour ahead for 5 s. After the correction nothing was signed for an hour.

**Cause.** An empty block took the leader's clock, so a heartbeat could advance block time without limit.

**Fix.** From block version 6 on, an empty block omits the forward steps of the clock that no finalized block has reached. [The decision](../clock-steps.md) has the options.

**Cost.** After a true step, an idle log's time lags until the first envelope. A party's cosignatures from the time of its wrong clock keep that time, although the log now grows before it.

**Test.** `TestServiceResumesAfterRunningClocksSteppedAhead` and the other tests of `consensus/clock_test.go`, each with a planted bug. `TestWrongClocks/five-clocks-ahead` runs real processes under load.
