# Fewer fsyncs in series

## Problem

The median latency was about 165 ms plus seven fsync times. Five fsyncs were in series: the proposal beside the spool, the two votes, the vote log once more, and the block store.
Each first waited for a running one, for half an fsync time on average.

## The wait that had no purpose

A finalized block waited for all earlier records of the vote log. Only one of them matters: the party's own `finalize`, if it is in the block's certificate. A prototype removed the wait entirely.
That is unsafe, as [an earlier bug](bugs/dropped-vote-output.md) shows, and the simulation finds it at its first seed. The core now tells the host which output a block needs.
The [safety argument](../docs/design/consensus.md#waiting-for-the-disk) is confined to parties that have rejoined, so that the proof of recovery needed no change.

Counting the own vote only once it is durable, as Raft libraries do, would give the same result. It needs a new event, and changes when every certificate forms. Not built.

| Simulated median, ms | Every fsync 20 ms | 100 ms | 200 ms | 400 ms |
|---|--:|--:|--:|--:|
| the new timeout alone | 254 | 872 | 1,691 | 3,241 |
| and without that wait | 229 | 789 | 1,525 | 2,890 |

## The wait for a running fsync

After that change, 2,000/s with every fsync at 200 ms had a worst window of 1,586 to 1,735 ms on real processes, against a goal of 1.5 s. The logs of all parties tend to run in phase, so a vote arrives just
after its receiver's fsync has started, and waits for nearly all of it.

| Attempt | Simulated p99 at 200 ms | Verdict |
|---|---|---|
| none | 1,546 to 1,677 ms | |
| Delay an fsync until a `finalize` is waiting, so that the parties sync in lockstep. | 1,587 to 1,696 ms | The first notarization of a batch starts the fsync, and the others wait. |
| The same, and a further 8% of an fsync | 1,475 to 1,478 ms | It depends on equal disks. With three slow ones, 3 to 6 leaders were replaced in 17 s, and the p99 rose from 2.6 to 4.0 s. |
| The leader builds one block for each of its fsyncs. | 1,492 to 1,600 ms | The followers' logs are then often idle, so probes miss their disks, and three slow ones again ended terms. |
| Space the proposals by the pipeline's free slots, not by the round trip. | 1,708 to 1,710 ms | Larger intervals than before. |
| **A second fsync of the vote log, halfway through the first** | 1,416 to 1,431 ms | Chosen. |

I also blamed the limits on early proposals for the worse first seconds. Builds without them were no faster.

I rejected overlapping fsyncs at first, because injected delays are independent and a real disk's are not. A small program appended to three files on a loop device, whose backing file delayed each write.
"Latency" is 30 ms for each write, in parallel, and "IOPS" one write in 10 ms. Two of the files overlapped their fsyncs. The table has the median wait in ms, for one of those and for the third file, in two runs.

| Fsyncs at once | ext4, latency | ext4, IOPS | XFS, latency | XFS, IOPS |
|---|---|---|---|---|
| 1 | 185; 184 to 194 | 113 to 114; 114 | 102 to 109; 103 to 113 | 128 to 133; 125 to 128 |
| 2 | 177 to 178; 185 to 189 | 117; 155 to 157 | 113; 131 to 133 | 156 to 158; 183 to 190 |
| 4 | 142 to 143; 183 to 189 | 135 to 137; 205 to 206 | 123 to 124; 131 to 136 | 216 to 223; 249 to 259 |

So more overlap mostly loses. But the vote log alone has three of the four fsyncs, and a whole cluster gave another picture. Each party had such a device, with 20 ms for "latency", at 1,000/s.
The figures are the median and the worst-window p99 in ms, from alternating runs of 8 s.

| Disk | One fsync at a time | Two for the vote log |
|---|---|---|
| ext4, latency | 654, 745; 681, 790 | 635, 745; 629, 730 |
| ext4, IOPS | 760, 918; 760, 974 | 737, 865; 730, 882 |
| XFS, latency | 410, 476 | 431, 490 |
| XFS, IOPS | 709, 865 | 730, 839 |
| injected 200 ms, at 2,000/s | 1,394, 1,684 | 1,274, 1,450 |

It gains 14% of the p99 where fsyncs are independent and up to 9% on ext4, and is within 5% on XFS. So the gain on a real disk is smaller than the fault tests suggest. The spool and the store stay at one fsync.

One second in sixteen still had a p99 of 1,618 ms instead of 1,465 ms. That was the snapshot, which syncs the block store too. The chain waited for that fsync, which had covered its blocks, and then for
another, of later blocks. A sync now returns if an earlier one has covered its caller's records.

The goal of 1.5 s was then met in two of three runs: 1,524, 1,480 and 1,394 ms. The first second of the fault is the worst, and later seconds stay between 1,339 and 1,540 ms, depending on the phases of the logs.
A third concurrent fsync gave 1,339 instead of 1,436 ms with injected delays. But it raised the p99 by 5 to 6% on both file systems with limited IOPS, and changed it by at most 2% otherwise, in one run each. So the limit stays at two.

## The four that remain

| Idea | Why not |
|---|---|
| Send the proposal before its fsync. | The voters' spools take as long. A leader that crashed would also find its own vote at a peer, and count as stale. |
| Sync the `notarize` vote beside the spool. | After a crash the vote would be resent without its envelopes. |
| Cosign once the block is in the vote log and the spool. | After a power loss of all, a party would not know that the block is final, and could answer `not_found` for an acknowledged request. |
| Preallocate the vote log, so that an fsync needs no commit of the file system's journal. | Zeros after the last record hide a damaged end, which recovery relies on. |
