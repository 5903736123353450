# Forced faults, and power losses in virtual time

**Problem.** Two fault scenarios repeated a round until their attack happened by chance, and one of them had failed CI. The power-loss tests of `ordering` failed on a slow host.

## The power-loss tests

Their load is open loop, and an envelope expires after 15 s of real time. We ran them on one core, stopped for 90 of every 120 ms.

| Tests | Result |
|---|---|
| in real time | 2 of 2 runs failed, with 7 and 4 of their 8 cases |
| in `testing/synctest` | 2 of 2 passed; so did 8 runs with eight threads on one core |

No seed, limit or load changed. We expected a hang, because a goroutine that waits for a mutex stops the virtual clock, and some hooks sleep inside an fsync. None occurred.
An fsync without a hook takes no virtual time, but its goroutine still races with the others in real time. Three planted bugs still fail the tests: sending votes before their fsync, letting a message overtake a running fsync, and appending a block before its vote is durable.

**That first version was weaker**, as a second model showed. A planted bug that releases the votes of overlapping fsyncs early failed 16 of 20 runs in real time, and none in virtual time: equal delays kept all parties in step, so no fsyncs overlapped.
Each slow fsync now takes between one and two times the earlier delay, and that bug fails 20 of 20 runs.
A third model then planted four bugs, with three runs each: the tests in real time caught 12, and these 11. So two more seeds have slow vote logs.

## The two scenarios

A fetch goes to the fastest peer. So each round after the first, which is unchanged, adds 300 ms to the links between the returning party and its honest peers. The honest peers still serve it, which an [earlier attempt](obstructed-transfers-test.md) had lost.

That alone would have made `forge-recovery-data` worse: the faulty party then always forges a header first, is ranked last, and is asked for no envelope. So once a false header has been seen, its proxy forwards the headers.

With the first round skipped, `obstruct-transfers` needed one round and `forge-recovery-data` two, in each of four runs on three busy cores. `stalled-leader-disks` already forces its fault with a complete stall.

## Logs

A failed cluster test or benchmark kept its logs only with `-artifacts`, which nobody passes before a rare failure. It now always copies them to a temporary directory.
A later check found three gaps, which are closed: a cluster that failed to start, the servers that the membership and fixture tests start themselves, and `custody dev`. The vote logs are kept too.

## Left as they are

`TestEpochSwitchKeepsListenersCountersAndHealth` and `TestSinglePassEndsOnlyReadWithoutProgress` use real sockets or a named pipe, and still fail if their process stops for seconds.
