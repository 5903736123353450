# Two leaders that proposed nothing beside slow disks took over 2 s to replace

Status: fixed. Rank 2.

**Found by** a model that [reviewed the final rule](../review-changed-tests.md) of the [leader timeout](../quorum-response-time.md).

**How it shows.** Some parties get slow disks. The leader and its successor then withhold their proposals and signatures. These are the worse p99 of two seeds, in ms, over the next 10 s of the simulation at a round trip of 30 ms.
It was not run on real processes, nor with 9c60989. With three slow disks, their onset also ended a term in each run from 100 ms on.

| An fsync takes, ms | One slow disk | Three | Five |
|--:|--:|--:|--:|
| 50 | 364 | 744 | 1,030 |
| 100 | 476 | 1,438 | 1,916 |
| 150 | 601 | **2,074** | **2,693** |
| 200 | 778 | **2,752** | **3,454** |

**Cause.** Three slow disks raise the margin of three parties, without which the others cannot end a term. A request then waits for that timeout twice, for two term changes and for its own slow fsyncs.

**Fix.** Proposals and probes [no longer wait for the disk](../proposals-ahead-of-the-disk.md), so the timeout for a proposal leaves the disks out. With fsyncs of 200 ms the p99 is now 1.5 s with three slow disks, and 1.8 s with five or seven.
Leaders that [propose to exactly three honest parties](selective-proposals-beside-slow-disks.md) still take longer.

**Test.** `TestFaultyLeadersBesideSlowDisksKeepPromisedLatency` and `TestEachLeaderFaultBesideSlowDisksKeepsPromisedLatency`.
