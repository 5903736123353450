# Monitors while parties pause, and one publisher at a time

## Problem

With 500 monitors and pairs that paused and returned, the p99 of a pass was 3.4 s on separate machines, with 98,000 answers of 503. On one machine with
emulated packets, a load average above 100 and pairs paused for 15 s of every 19 s, I measured 12.7 s and 12,630 answers of 503. I had expected the cause in bytes,
TLS or the servers' CPU. It was none of them. A pass moves about 7.5 KB, and the public listener has no TLS of its own.

## Causes and changes

The figures in this table are single runs on the shared host, whose load varied from 20 to 160. They show the order of the causes, not exact gains.

| Cause | Change | p99 of a pass |
|---|---|--:|
| A party that was behind answered 503. With another pair paused no monitor had five answers, and each pass took the whole timeout. A pass also waited 1 s for each paused party, then closed the connection. | A party serves its last checkpoint and the log under it. A pass waits by the party's own response time, and leaves one request open. | 2.1 s and 0.65 s |
| A lost packet cost a proof 250 ms, and a paused party cost a wait after each timeout. | Proofs are hedged after twice the median response time and 50 ms. A party whose request timed out is not waited for. | 4.6 s and 1.7 s, on a busier host |
| My mistake: the early hedge demoted every party that had answered, so monitors asked paused parties first. | An early hedge demotes nobody. | 0.37 s, with real priority on the host |
| With a random pair paused every 0.3 to 1 s, one late answer became the party's expected time. | The expected time rises by at most a quarter with each answer. | 1.29 s to 0.66 s, for that schedule |

The last schedule misses the target of 500 ms. Almost every pass there meets a party that has just paused, and waits 250 ms for it. A shorter wait would report
a healthy party as unreachable after each lost packet. A monitor's first pass still waits a second, because `--once` has no other chance to see a distant party.
That decides the p99 of a run shorter than 100 passes if a pair is paused at its start.

## On a quiet machine

`BenchmarkFaults -packets -tap=false` at 12,000 payouts/s, with 4 cores and 100 Mbit/s for each party and scalar arithmetic, in three alternating runs each:

| Scenario | Signing p99 over the last 6.7 s | Worst window | p99 of a pass |
|---|--:|--:|--:|
| `none` | 189, 182, 189 ms | 244, 192, 194 ms | |
| `none -monitors 500 -audits 3` | 182, 175, 187 ms | 210, 206, 210 ms | 324, 311, 321 ms |
| `return-15s -monitors 500` | | 1,787, 1,805, 1,916 ms, which is the return's stall | 458, 463, 424 ms |

No monitor got an error status. This settles what [the earlier entry](public-readers.md) left open: within their budgets, readers add less than 20 ms to the worst window.
The last scenario had one or two alerts in 13,600 passes. One cause is that a request to the returning pair timed out just as the pair resumed, and such a request is now repeated.
I did not confirm that it was the only one.

## Publishing

Each replica ran a log key session every 90 ms, 77 a second in all.

| Option | Why not |
|---|---|
| Only the consensus leader publishes | A faulty leader that orders well could freeze `/checkpoint`, so it needs a timeout and a fallback. |
| Every replica publishes less often | The checkpoints get older, and a pass needs a proof for each of seven different sizes. |
| **Slots of 100 ms by the clock, and the signature goes to all** (chosen) | |

The fallback is the normal path: a party that hears from nobody publishes in its own slot, every 700 ms. Two consecutive failed parties leave a gap of 300 ms.
In three alternating pairs of runs at 12,000/s and 30 ms RTT on the shared host, the CPU for each signature fell from 416, 451 and 527 µs to 396, 423 and 469 µs. The signers' part
fell by 9 to 14 µs. Most parties now also serve the same tree, so a pass usually needs one proof.

## Timestamps of cosignatures

The history checker now requires that no honest party dates a smaller tree later than a larger one, in every fault scenario. Reading the code found no way to do so
with an intact disk. A party that has lost its disk could, if faulty peers kept it in an ended epoch, because it cosigns that epoch's last tree without being caught up.
It counts as faulty then, and the switch needs that rule to make progress, so I left it.
