# Whether term changes on busy hosts cost latency

## Problem

In [a rehearsal](target-rehearsal.md) with 400 clients at 100,000 payouts/s, the leader changed 22 times in 131 s although none had failed. A later one had 7 to 9 changes a minute, with parties that were 80 to 88% busy, of which 5 to 40% was steal time.
[A first model](proposals-ahead-of-the-disk.md#hosts-with-steal-time) found that the changes help. But it had three seeds and no queue for CPU time, so a paused host caught up at once and no successor could lag.

## The model

Each host of the simulation ran all its events through one queue, with a fixed service time. The seven hosts lost 5 to 40% of their time in pauses with a Pareto distribution of shape 1.3.
The pauses had their own random source, so each margin met the same ones. The round trip was 30 ms, 0.1% of the messages were late, and an envelope arrived every 10 ms.

Each row has ten seeds of 40 s. The term changes are their sum, and the latencies their mean in ms. A least margin of 2 s keeps the first leader, so it shows the latency without any change.

| Pauses; service time | Least margin | Term changes | p50 | p99 | Worst window | Highest worst window |
|---|---|--:|--:|--:|--:|--:|
| 4 to 300 ms; none | **50 ms** | 33 | 115 | 285 | 347 | 387 |
| | 150 ms | 29 | 115 | 299 | 361 | 416 |
| | 350 ms | 0 | 117 | 312 | 368 | 416 |
| | 2 s | 0 | 117 | 312 | 369 | 432 |
| 4 to 300 ms; 200 µs | **50 ms** | 30 | 161 | 452 | 522 | 665 |
| | 150 ms | 20 | 162 | 441 | 498 | 653 |
| | 350 ms | 0 | 162 | 445 | 501 | 653 |
| | 2 s | 0 | 162 | 442 | 490 | 653 |
| 10 to 500 ms; 150 µs | **50 ms** | 29 | 152 | 480 | 616 | 887 |
| | 150 ms | 30 | 151 | 466 | 576 | 770 |
| | 350 ms | 15 | 153 | 520 | 622 | 696 |
| | 2 s | 0 | 155 | 571 | 657 | 782 |

## Decision

The timeouts are unchanged. The model has 4 to 5 changes a minute, about half of the real rate. They move the mean worst window by −41 to +32 ms, whereas the seeds of one row differ by 130 ms or more.
A change ends the wait for a paused leader, and that pays for the changes that were needless. A higher least margin would give each faulty leader that much more time.

The model has no signers that compete for the CPU, and a tenth of the rehearsal's envelopes.

## Real processes

Later runs stopped each party's processes in Pareto pauses of 10 to 500 ms, after a mean of 90 ms. Each had 20 s at 1,000 payouts/s, a round trip of 30 ms and four cores. The two builds alternated, with the same three seeds.

| Least margin | Term changes | p50, ms | Worst window, ms |
|---|--:|--:|--:|
| 50 ms | 3, 4, 1 | 158, 166, 156 | 616, 695, 558 |
| 350 ms | 2, 1, 0 | 162, 172, 162 | 564, 500, 367 |

Unlike in the model, the higher margin was better in each pair, by 52 to 195 ms. It is still not the default: it would give each of two faulty leaders 300 ms more, where both now cost about 300 ms in all.
A margin that rises only after a replaced leader turns out to have been paused would need evidence that a faulty leader cannot fake. I did not build one.
