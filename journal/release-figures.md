# The release's figures, run by run

## Problem

[Performance](../docs/performance.md) had collected the figures of many builds, so a reader could not tell which described the release. Its figures were therefore measured again on the final product code, and the old page [moved here](earlier-figures.md).
The final runs had about half an hour of one machine, so most figures have one run.

Every run below used a fresh virtual machine with 32 cores of an AMD EPYC (Zen 3, AVX2 without AVX-512) and the build of `GOEXPERIMENT=simd`. No run reported a wrong answer, but the errors of the [two failed final runs](#the-final-code) were lost. Latencies are in ms.

## Which runs can share the machine

A fault scenario keeps about seven cores busy, so I guessed that three could run side by side on ten cores each. **That changed the results**, and two on 16 cores each changed them little. The table has the worst window, and the stall of the worst return.

| Scenario | Alone, `5f417dd0` | Three at once, `a65254a5` | Two at once, `62477d7d` |
|---|--:|--:|--:|
| `none` | 275 | 244 | |
| `kill` | 326 | 552 | |
| `late-in-every-role` | 270 | 635, **failed** | 281 |
| `random-pairs` | 994; 704 | 1,087; 830 | |
| `return-15s` | 1,480; 1,450 | 1,897; 1,792 | 1,586; 1,563 |
| `restart-1s` | 927; 880 | 1,065; 1,063 | 946; 912 |
| `restart-15s` | 1,618; 1,552 | 2,138; 2,070 | 1,651; 1,573 |

The failed run had no miss. Its late leaders were replaced, so it did not measure what the scenario is for. The final runs are two at once, except the slow disks, whose latency the delay dominates. Loads that saturate their cores run alone.

## Before the final code

The other scenarios at `5f417dd0`, alone, had no miss: `wiped-disk` 346, `unequal-distances` 547, `one-percent-loss` 289, `pairs-15s-of-19s` 329, `slow-third-party` 364, `random-pairs-fast` 798 with a stall of 586, `disjoint-pairs` 798 with 700,
`return-1s` 448 with 392, `return-4s` 798 with 771, and `restart-4s` 927 with 901.

| Commit | Benchmark | Result |
|---|---|---|
| `5f417dd0` | `scripts/benchmark` | A file took 0.91 and 0.53 s. The p99 was 88 on loopback, 156 at 30 ms and 307 at 80 ms, with 392 µs a signature. The highest rate was 84,000/s. Offered 168,000/s, it answered 48,937/s with a p99 of 2.4 s. |
| `5f417dd0` | 1, 120 and 400 clients | The worst windows were 156, 427 and 3,587, the last with 352 misses. The servers took 300, 886 and 1,654 µs. |
| `5f417dd0` | upgrade, and catch-up | The worst window was 386, with no miss. A party caught up at 637,755 payouts/s. |
| `a65254a5` | goodput on ten cores | `9c60989` answered 22,346, 25,496 and 29,210/s, and this build 49,036, 59,569 and 61,768/s. The ratio of the medians is 2.34. |
| `a65254a5` | 12,000/s | `9c60989` took 583, 591 and 603 µs with a p99 of 136, 137 and 136. This build took 351, 374 and 361 µs with 150, 152 and 150. The ratio of the medians is 0.61. |
| `a65254a5` | slow disks, three at once | The worst windows were 695 with 100 ms, 994 with one of five, 1,225 with 200 ms and 2,742 with 400 ms. `starved-hosts` had **4,770 misses**. |
| `a65254a5` | [ten million rows](large-files.md#the-whole-file-beside-the-hardwares-limits) | 153 s and 1,354 MiB |
| `62477d7d` | upgrade, on 16 cores | The worst window was 547, with no miss in 1,183,939 payouts. |
| `62477d7d` | the approval service, on 16 cores beside the upgrade | The p99 was 283 without approval, 292 with the allowlist and 212 with the endpoint. The parties took 291, 323 and 316 µs. |
| `62477d7d` | approvals at the parties, on 16 cores | They took 253 µs without approval, and 252, 254 and 428 µs with 48, 12 and 1 payouts an approval. |
| `62477d7d` | a million derived keys, on 16 cores | Creating them took 16.2 s, the slowest first receipt 0.25 s, a refresh 8.6 s, a monitor's first pass 3.5 s and `reconcile` 3.6 s. |
| `62477d7d` | ten million derived keys | The p99 was 157, the highest rate 115,341/s and a replica's memory 1,821 MiB. A restart took 1.6 s and a rejoin 8.6 s. |
| `62477d7d` | a million payouts in pain.001, on 16 cores | `sign` took 25.5 s, and 14.3 s again. `accept` took 6.3 s, `export` 8.3 s and `return` 16.4 s. |
| `62477d7d` | a log of 10^8 entries, at 6,000/s | The p99 was 183. A restart took 0.68 s and a rejoin 1.5 s. With five parties the p99 was then 200, and 264 beside old IDs. |
| `47752ce8` | the reference network | The p99 was 210 at 12,000/s and 629 at 40,000/s. Offered 90,000/s, it answered 71,916/s with a p99 of 936. A party caught up at 646,729 payouts/s. |
| `47752ce8` | `starved-hosts`, three at once | They had **3,605, 3,523 and 4,713 misses**. At `d67b0d69`, with other cores and the data in memory, one of six runs had misses. I did not bisect that. |
| `47752ce8` | 1, 120 and 400 clients | The p99 was 158, 444 and 1,842, with no miss. The servers took 291, 853 and 1,189 µs. |
| `47752ce8` | faults, two at once, with 397 s of steal time | The worst windows were 4,421 for `return-60s`, 598 for `forge-in-every-role` and 604 for `stall-in-every-role`, with no miss. |

## The final code

All runs are of `6f62d232`. [Performance](../docs/performance.md) has their figures, and this section has what it omits. The first machine was quiet, with 31 s of steal time in 17 minutes. It ran the comparison, the reference network, the slow disks and `scripts/benchmark`.

| In the order of the runs | `9c60989` | `6f62d232` |
|---|---|---|
| goodput a second | 24,807, 24,609, 24,888 | 53,102, 50,804, 55,593 |
| µs at 12,000/s | 618, 600, 612 | 366, 358, 371 |
| the p99 of those | 137, 137, 136 | 152, 150, 150 |

The search for the highest rate held 64,000 and 96,000/s, and had misses at 100,000, 104,000 and 112,000/s.

The second machine ran the rest, and its host was busy at times.

| Runs | Steal time | Result |
|---|---|---|
| the upgrade, beside the namespace and then the approvals at the parties | 180 s in 135 s | **The upgrade failed.** My filter kept only the first lines of its log, and so lost the cause. The parties took 277 µs without approval, and 352, 421 and 508 µs with 48, 12 and 1 payouts an approval, with a p99 of 79, 652, 417 and 479. The page omits those. |
| the approval service, beside the pain.001 file | 43 s in 102 s | as on the page |
| building the long log, beside creating ten million keys | 1 s in 148 s | 124 s and 110 s |
| the long log and then the keys, alone | 292 s in 123 s | **`BenchmarkRejoin` failed:** 51 of 1,051 calls with old IDs failed, and the filter lost their error. The others passed. |

To get those errors, both benchmarks ran again on a third machine, alone and with 2 s of steal time in all. **Neither failure recurred, so both remain unexplained.** The steal time is only a likely cause.
The check of old IDs counts a refusal and a wrong answer alike, so the failed run does not exclude a wrong answer.

| Benchmark | Result |
|---|---|
| the upgrade, on 32 cores | It had no miss in 1,011,990 payouts, and a worst window of 295. |
| `BenchmarkLoad` of the long log | The p99 was 202, and a restart took 0.60 s. |
| `BenchmarkRejoin`, on 32 cores | The party counted after 1.44 s. The p99 was then 204, and 249 beside old IDs. |
| the same on four cores, as an attempt to reproduce the failure | It passed, with 2.07 s, 353 and 485. |

A lack of CPU time does reproduce that failure. `BenchmarkRejoin` ran at 10^7 entries on four cores, beside 3, 7, 11 and 15 busy loops, and 215, 184, 503 and 394 of 1,200 calls with old IDs failed.
The errors that were read were all `overloaded`, and no call returned a wrong receipt. That makes refusals the likely cause of the lost errors too, but does not prove it.

## Against the fifth version

`de5420b3` alternated with two later commits, three rounds each, on two machines of the same kind. The fault scenarios ran two at once, on 16 cores each. No run had a wrong answer.
"Wait" is the time for which the machine's cores waited for the host in the whole round, which took 205 to 249 s. A load has its p50 and p99, and a scenario its worst window.

| Round | Commit | Wait, s | 12,000/s | 40,000/s | 90,000/s: answers/s, their p99, µs each | `kill` | `forge` | `stall` | `disjoint` | `random` | `return-15s` |
|---|---|--:|---|---|---|--:|--:|--:|--:|--:|--:|
| 1 | `de5420b3` | 1,537 | 213, **17,502 misses** | **64,080 misses** | 30,352, 1,131, 418 | 1,237 | 955 | 1,752 | 1,805 | 1,262 | 1,735 |
| 1 | `b7126b01` | 888 | 159, 223 | **62,460 misses** | 36,666, 2,159, 451 | 974 | 955 | 526 | 1,142 | 1,177 | 1,634 |
| 2 | `de5420b3` | 404 | 158, 223 | 278, 882 | 54,566, 1,044, 343 | 654 | 542 | 427 | 806 | 1,055 | 1,770 |
| 2 | `b7126b01` | 2 | 150, 206 | 257, 610 | 62,687, 1,936, 331 | 292 | 240 | 367 | 965 | 1,024 | 1,450 |
| 3 | `de5420b3` | 2 | 149, 208 | 244, 610 | 74,759, 918, 281 | 242 | 237 | 360 | 847 | 955 | 1,540 |
| 3 | `b7126b01` | 1,360 | 147, 202 | 273, 661 | 70,804, 1,408, 298 | **10,373 misses** | 1,014 | **36,480 misses** | **27,216 misses** | 1,955 | **3,090** |
| 4 | `de5420b3` | 107 | 152, 217 | 278, 1,213 | 72,098, 856, 277 | 310 | 257 | 371 | 831 | 1,177 | 1,667 |
| 4 | `b5715085` | 142 | 150, 210 | 273, 667 | 58,100, 1,701, 341 | 316 | 249 | 629 | 936 | 1,034 | 1,436 |
| 5 | `de5420b3` | 3 | 150, 213 | 257, 674 | 75,506, 1,394, 278 | 307 | 298 | 336 | 882 | 1,237 | 1,586 |
| 5 | `b5715085` | 26 | 150, 204 | 262, 635 | 67,094, 1,494, 308 | 304 | 235 | 386 | 1,004 | 1,120 | 1,465 |
| 6 | `de5420b3` | 599 | 252, 1,618 | **119,560 misses** | 49,748, 1,380, 328 | 320 | 254 | 379 | 856 | 1,098 | 1,586 |
| 6 | `b5715085` | 275 | 149, 208 | 273, 520 | 62,436, 1,555, 319 | **9,498 misses** | 723 | 531 | 1,098 | 1,098 | 1,540 |

The host's load came in phases, so the versions did not meet the same conditions. In round 6, 561 s of the release's steal time fell on its three loads, and 249 s of the later commit's on its first four scenarios. My filter did not keep the errors of the misses.

Two differences also show on a quiet host. In an overload, the later commits answer 5 to 23% less, and later. With disjoint pairs they change the term 9 to 14 times instead of 4 or 5, and the worst window is about 120 ms longer.
