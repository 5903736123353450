# Two faulty leaders beside slow disks take over 2 s to replace

Status: open. Rank 2.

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

**Options.** None was tried. A lower margin replaces honest leaders on such disks, which was [the worse failure](starved-cluster.md). A shorter timeout for a leader that has proposed nothing might separate the two cases.

**Test.** `TestFaultyLeadersBesideSlowDisksKeepPromisedLatency` has three slow disks. It requires the promise at 100 ms, and is an expected failure at 200 ms.
