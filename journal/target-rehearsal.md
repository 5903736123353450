# Rehearsing 100,000 private payouts a second

## The question

Does the whole target hold at once? That is 100,000 private payouts/s on a million keys with limits, a tenth of them as single calls, with 400 clients and 10,000 monitors.
Meanwhile one party lies, and in turn the leader loses power, a party loses its disk and half of the gateways restart.
The goal is no wrong answer, no miss at a running gateway, and a worst window under 1 s.

One machine with 32 cores cannot answer this. The parties alone need 56 cores, and a power loss needs a machine of its own.

## Method

[`test/rehearsal/prepare`](../test/rehearsal/prepare/main.go) configures the cluster. The production build runs on these machines, with eight cores each:

| Machines | Programs |
|--:|---|
| 7 | A replica and a signer. The Byzantine proxy of party 4 shares that party's cores. |
| 8 | Two `custody bench` processes, each a submitter with 25 SDK clients and 5,625 payouts/s in calls of 20. |
| 2 | Two gateways, each with a `custody bench` that sends 2,500 single calls a second to `/v1/payouts`. |
| 2 | Two `monitorload` processes with 2,500 monitors, each with its own connections and a pass every 10 s. |

All load has `--private --uuids --derived-keys 1000000 --retries 0.01 --conflicts 0.001`. The links have an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s for each machine.
A local run at a twentieth of one submitter's rate checked the scripts first.

## Attempts

The first two used `e8993d41`, with AVX-512 on every machine and an MTU of 60,000. Creating the million keys took 14 and 17 s. Neither attempt had a wrong answer.

### 1. Forty seconds without a fault

**The cluster refused 228,709 of 4,000,000 requests**, 95% of them in the first ten seconds. Afterwards the SDK clients had a p50 of 600 to 720 ms, and the gateways 400 to 670 ms.
The hosts of one party and one client withheld 58 and 54% of their CPU time, so we replaced both machines. Monitors failed, because one process with 5,000 of them exceeds the limit of 20,000 file descriptors.

### 2. 220 seconds with faults

| From second | Faults | Misses | The SDK clients' highest p99 of a second |
|--:|---|--:|---|
| 0 | None at first. Party 4 was told to lie at second 31, but its proxy had run out of file descriptors, and first sent a bad share at second 132. | 0 | 900 to 1,916 ms |
| 131 | The leader lost power. | **about 43%** | up to 8.5 s, among the answered |
| 171 | Party 6 lost its disk. | **all** | |

Two mistakes in our scripts kept both parties down. The leader's configuration had never been synchronized to its disk, and party 6 was started before its old process had released the port.
So three parties were faulty from second 171, and the outage is expected.

**The refusals from second 131 are a real miss**, since only two parties were faulty. Every receipt then needed a party whose host withheld 34% of its CPU time, and which was 77% busy. The others were 41 to 71% busy.

The first 131 s show two more problems:

- With 400 clients the p50 is about 600 ms. Four clients had [about 200 ms](four-cores.md) at the same rate, on half the cores.
- The leader changed 22 times, although none had failed. The leader timeouts were 100 to 410 ms.

### 3. Ten minutes with all faults

This and the later attempts verified every receipt a second time (`--verify-all`), and used TLS to the gateways. The load generator had one change: it also reported the p99 of every window.
From second 30, party 4 changed its lies every 20 s, among nine sets of two or three behaviours. Party 1 had its data on a disk that drops unsynced writes.

The build had the code of `68b6130a`. I gave the parties the seven of the 19 machines that had had the least steal time in the [previous runs](where-the-time-goes.md#changes). That helped little: two of them soon lost half of their CPU time.

**The cluster refused 4,170,392 of 60 million requests, or 7%.** No answer was wrong in 55,773,685 receipts, and all seven parties ended with the same root.

| From second | Event | Misses | The SDK clients' p50, ms | Steal time of the honest parties |
|--:|---|--:|--:|---|
| 0 | All start together. | 28,012, nearly all at the gateways | 444 to 542 | party 7 up to 44%, party 5 up to 31% |
| 30 | Party 4 lies. | 260 | 476 | party 7 up to 56% |
| 82 | Party 1 loses power, is started 20 s later, and has caught up after 13 s more. | 902,588 | 1,109 | party 7 30 to 53% |
| 116 | | 1,715,185 | 1,366 | party 7 up to 62%, and from second 150 party 2 up to 48% |
| 200 | Party 1 loses its disk, and counts again after 4 s. | 684,423 | 1,055 | parties 2 and 7 up to 53% |
| 230 | | 809,182 | 604 | parties 2 and 7 up to 40 and 52% |
| 450 | Two gateways restart, in 1.5 s. | 24,763, of which 5,968 found no listener | 558 | at most 29% |
| 470 | | 5,979 | 552 | party 2 up to 38% |

So most refusals came while two of the six honest parties were starved or down, and the cluster then signed 66,000 to 90,000 payouts a second. The leader changed about 80 times. The wiped party had its index after 120 s, and all blocks by the end.
The monitors made 600,000 passes. 14 of them could not reach five parties and raised `unverified`, all on a machine that lost 57% of its CPU time.

The attempt had two defects of its own.

- **Party 1 had stopped leading** 18 s before it lost power, because I issued that fault too late.
- **The proxy ran out of file descriptors** at about second 380, and then changed its lies only twice more. Unlike a replica, it gave each client all its stripes. It now rations them.

### 4. Twenty minutes

The build was `27e6d88a`, whose credits ramp up many clients faster. Twenty minutes filled 21 of the 24 GB that a machine had free. The machines were the same, and the honest parties again got those with the least recent steal time.
This time they stayed quiet, with means of 1 to 13%. The machines of the clients and gateways lost 10 to 42%. The fault waited until party 1 led by itself.

**The goal is missed: 5,526 of 120 million requests were refused at running clients and gateways, and 9% of the SDK clients' windows exceeded 1 s.** No answer was wrong in 119,869,882 receipts, and all seven parties ended with the same root.
A window here is that of one load generator, so of 25 SDK clients or one gateway. The worst ones leave out those with a miss.

| From second | Event | Misses | SDK clients: p50; median and worst window, ms | Gateways: the same |
|--:|---|--:|---|---|
| 0 | All start together. | 0 | 431; 882; 1,524 | 386; 831; 2,159 |
| 20 | Party 4 lies from second 30. | 0 | 382; 681; 1,571 | 329; 520; 806 |
| 124 | The leader loses power at second 134, and is started 21 s later. | 0 | 457; 936; 2,034 | 371; 667; 1,034 |
| 185 | | 0 | 406; 695; 2,138 | 343; 515; 927 |
| 370 | Party 1 loses its disk at second 380. | 0 | 439; 760; 1,087 | 379; 604; 775 |
| 410 | | **5,526** | 427; 745; 2,117 | 379; 623; 3,029 |
| 790 | Two gateways restart at second 800, in 0.8 and 1.4 s. | 4,641 that found no listener | 386; 667; 1,044 | 323; 500; 547 |
| 825 | | 0 | 422; 783; 1,684 | 346; 569; 1,494 |

The refusals fell into seconds 495 to 510. Party 4 ignored all envelopes and jobs, party 1 was still fetching its old data, and the hosts of party 6 and of the refusing gateway withheld up to 44 and 48%.
The wiped party had its index after about 135 s, and was complete within 261 s. The monitors made 1,200,000 passes without an alert, with a p99 of 425 to 463 ms. The leader changed about 120 times.

### 5. Ten minutes with the final code

The build was `6f62d232`, on the machines and with the roles of the fourth attempt. It differs from that build in a rule of slow start and in `store check`. There was no time for a longer run.

**The goal is missed: 112,893 of 60 million requests, or 0.19%, were refused at running clients and gateways, and 21% of the SDK clients' windows exceeded 1 s.** No answer was wrong in 59,820,925 receipts, and all seven parties ended with the same root.
The honest parties had a mean steal time of 1 to 11%, and the clients and gateways 10 to 33%.

| From second | Event | Misses | SDK clients: p50; median and worst window, ms | Gateways: the same |
|--:|---|--:|---|---|
| 0 | All start together. | 0 | 435; 745; 1,165 | 357; 604; 737 |
| 20 | Party 4 lies from second 30. | 0 | 379; 674; 1,034 | 313; 500; 839 |
| 250 | The leader loses power at second 261, and is started 20 s later. | 0 | 481; 984; 1,701 | 398; 767; 1,237 |
| 310 | | 0 | 505; 1,154; 1,823 | 439; 955; 1,213 |
| 330 | Party 1 loses its disk at second 341, and counts again after 5 s. | 0 | 536; 974; 1,366 | 453; 783; 1,065 |
| 370 | | **21,924** | 490; 882; 3,379 | 422; 688; 3,029 |
| 490 | Two gateways restart at second 500, in 1.5 s. | **90,969**, and 6,338 that found no listener | 648; most have a miss; 5,031 | 542; most have a miss; 4,042 |
| 525 | | 0 | 476; 798; 1,201 | 410; 623; 965 |

The first refusals began near second 443, while party 4 withheld its shares and party 2's host withheld up to 35%. The others began near second 504, while party 4 ignored all envelopes and jobs, that host withheld up to 49%, and two gateways had just restarted.
So as in the fourth attempt, a liar that stalls its jobs and one starved host sufficed. I did not trace those seconds.
The monitors made 600,000 passes without an alert. The leader changed about 60 times. Two runs on hosts that vary this much do not show whether this build is worse than the fourth attempt's.

### 6. Ten minutes with the shorter gap

The build was `28464a0a`, with a new cluster of block version 6. The machines were taken as they came. The gateways had no TLS, and the leader was killed instead of losing power, at second 200 for 20 s.
Party 1 lost its disk at second 340, and two gateways restarted at second 500. Party 4 changed its lies every 20 s, among nine pairs of behaviours.

**No running client or gateway refused a call, but the goal of 1 s is missed.** No answer was wrong in 59,936,480 verified receipts, and all seven parties ended with the same root. 3,598 calls found a restarting gateway.

| | SDK clients | Gateways |
|---|--:|--:|
| p50, ms | 406 to 418 | 410 to 422 |
| p99, ms | 1,004 to 1,142 | 984 to 1,014 |
| worst window, ms | 1,450 to 2,181 | 1,651 and 2,096, at the two that did not restart |
| seconds with a p99 above 1 s | 8.8% | 3.3%, with the restarts |

Both windows above 2 s began at second 35, when party 4 withheld its shares and censored. The slowest later seconds came near second 450. I traced neither. The parties were 62 to 81% busy, and two hosts withheld up to 58 and 62% at times.
The monitors made 600,000 passes, and reported only unreachable and lagging parties. A trial of one minute on the same machines, with the same faults closer together, had a p50 of 353 ms and a worst window of 965 ms.

## What the target still lacks

- **Spare CPU time.** The parties were 56 to 73% busy without their steal time, and the Byzantine proxy slows its party. One further host that withholds over a third of its CPU time then brings the cluster near [its limit](where-the-time-goes.md#what-stands-in-the-way).
- **Room in the second.** On busy parties the gap between envelopes takes up to 450 ms of it, so a retry or a change of leader puts a window above 1 s.
- **Thirty minutes** need about 32 GB for each party, or an archive.
