# Returning parties on separate machines

The [packet emulator](packet-emulator.md) shares its cores with the cluster, so every result of the [new catch-up](transfer.md) was confirmed on
separate virtual machines.

## Method

Each party had four cores, and the load generator eight. The network was the reference one: 30 ms RTT, 0.1% loss each way, an MTU of 1,500, 100 Mbit/s a party.
The servers ran as an unprivileged user with default settings, and the kernel allowed only CUBIC and Reno. `test/schedule/runschedule` paused the processes and sent 12,000
payouts/s through the SDK, with 1% retries and 0.1% conflicts. Each run began with a fresh copy of one cluster. The tunnels between the machines use their cores,
and the hosts are shared, so "steal" is the highest share of steal time on any machine of a run.

## While the design changed

These are single runs of 60 to 90 s. Commit 6d969cb's catch-up stalled for 8.0 s after a pause of 15 s and missed 79,123 requests. With pairs paused for 15 s
of every 19 s it missed 38,539. The two later builds missed none, except for 48,234 refusals during the stall after 120 s.

| Schedule | Figure, ms | First build with the transfer service | Half an hour later |
|---|---|--:|--:|
| return after 1, 4 and 15 s | stall | 538, 969, 2,307 | 445, 840, 2,775 |
| return after 60 and 120 s | stall | 5,330, 10,673 | |
| return after 15 s, with UUIDs | stall | 2,530 | |
| return after 15 s, with random messages of 230 bytes | stall | | 5,700 |
| pairs for 15 s of 19 s | worst window | 310 | 382, with 500 monitors |
| random pairs every 0.3 to 1 s | worst window | 1,225 | 974 |
| disjoint pairs every 2 to 4 s | worst window | 1,465 | 1,087 |
| random pairs every 2 to 4 s | worst window | 1,618 | 1,524 |
| a slow third party | worst window | 394 | 444, with 500 monitors |
| two lying leaders | worst window | | 339, 379 |
| 1% loss; 500 IOPS; distances of 2 to 80 ms | worst window | | 310; 552; 575 |

Random messages are not packed, and a party needed about 0.7 s plus the time for the missed frames at 11 MB/s. That is why the bound is stated for payouts, and in bytes.

## Several submitters

Four submitters at twice the capacity had an accepted p99 of 4.9 s, and 30 submitters needed 6.0 s to return after 15 s. Each SDK had sized its window
as though it were alone. After the parties began to report the load of the other clients (commit 312e730), single runs of 15 to 30 s gave:

| Generators | 4 submitters at 90,000/s: accepted p99, goodput | 30 submitters: p50 and p99 | 30 submitters: stall after 15 s |
|---|---|---|---|
| all on one 8-core machine | 6,200 ms, 16,989/s | 221 and 500 ms | 3,422 ms |
| on four machines | 1,262 ms, 40,070/s; 1,339 ms, 37,907/s | 198 and 295 ms | 2,593 ms |

In the first row the generators were 5.6 s late, on a machine with 41% steal time. The earlier 4.9 and 6.0 s were also measured with one such machine, and I did not
record their lateness. So a part of them was probably the generator's, although the window's defect was reproduced separately.

## The load generator on these machines

A short rehearsal through two gateways collapsed before its first pause. The steal time of the generator's machine rose from 0 to 30% and then to 60%, while the
gateways and parties became idle. Each late call keeps a goroutine and its buffers, fresh memory is expensive in these virtual machines, and the process grew to 9.5 GB.
With one HTTP call a request, the generator and the checker had used 58% of eight cores before that. The same feedback may explain the
[unexplained interval](rehearsal.md) of the second rehearsal.

## Final runs

Commit 49d82e9 ran each schedule for three minutes with the seeds 1, 2 and 3, which is the order of the figures. No run had a wrong answer. The only misses were 61,876, 38,282
and 55,392 refusals during the stalls after 120 s, which outlast a call's deadline. Two later commits changed the serving path. One counts another submitter's connections as one client,
and no run had such connections. The other acts only after a refusal for overload, and has [its own runs](#a-second-onset).

| A pair returns while another fails | Longest stall of each run, ms | Bound, ms | Steal, % |
|---|---|---|---|
| paused for 1 s | 571; 440; 484 | 1,167 | 15; 7; 17 |
| paused for 4 s | 1,075; 916; 900 | 1,667 | 15; 8; 11 |
| paused for 15 s | 1,985; 2,202; 2,079 | 3,500 | 11; 9; 7 |
| paused for 60 s | 5,049; 5,475; 7,350 | 11,000 | 11; 12; 20 |
| paused for 120 s | 9,954; 8,774; 9,345 | 21,000 | 3; 8; 4 |
| paused for 15 s, payouts with UUIDs | 2,312; 2,214; 2,385 | 3,500 | 3; 10; 10 |
| paused for 15 s, 30 submitters | 4,890; 3,729; 3,602 | 3,500, **exceeded** | 13; 19; 8 |
| paused for 15 s, random messages of 230 bytes | 5,972; 5,952; 5,272 | none | 11; 4; 9 |
| killed, and started after 1 s | 1,727; 2,015; 1,992 | 1,167, **exceeded** | 10; 4; 8 |
| killed, and started after 15 s | 2,804; 3,140; 2,887 | 3,500 | 13; 7; 4 |

| Fault | Worst-window p99, ms | Steal, % |
|---|---|---|
| a pair paused for 15 s of every 30 s, with 500 monitors | 375; 635; 326 | 14; 36; 9 |
| disjoint pairs for 15 s of every 19 s | 379; 414; 526 | 11; 8; 15 |
| a random pair every 0.3 to 1 s | 1,353; 994; 1,249 | 14; 2; 14 |
| disjoint pairs every 2 to 4 s | 1,109; 1,189; 1,055 | 12; 14; 8 |
| random pairs every 2 to 4 s | 1,752; 2,609; 1,770 | 2; 10; 23 |
| one party three times in a row | 1,897; 1,450; 1,823 | 29; 6; 24 |
| a pair, and a third party for 40 ms of every 100 ms, with 500 monitors | 462; 520; 386 | 12; 14; 8 |
| a pair killed for 15 s, four times | 485; 313; 265 | 23; 13; 14 |
| a pair wiped after 90 s | 310; 278; 242 | 18; 14; 5 |
| two leaders equivocate, and forge shares and receipts | 390; 439; 320 | 23; 31; 5 |
| two leaders propose to three parties, and withhold shares and answers | 382; 453; 448 | 8; 8; 14 |
| 1% loss | 505; 394; 394 | 16; 15; 18 |
| 500 IOPS, 8 to 10 for an fsync, and a pair paused for 15 s of 30 s | 909; 798; 730 | 8; 8; 5 |
| round trips of 2 to 80 ms, and a pair paused for 15 s of 30 s | 410; 471; 386 | 11; 16; 9 |

With random pairs every 2 to 4 s, every stall was within its return bound, also in the run whose window exceeded 2 s. The liars were made leaders by short pauses of the honest ones.
The monitors' passes had a p99 of 377, 390 and 381 ms beside the returning pairs, and 331 to 340 ms beside the slow party, with no 503.
Ten minutes without a fault had a p50 of 146 ms, a p99 of 198 ms and a worst window of 257 ms. The leader did not change.

| Load | Three runs |
|---|---|
| 40,000/s for 60 s: p99 | 641, 510 and 629 ms |
| 45,000/s for 60 s: p99 | 752 and 783 ms; the third run refused 39,828 requests, and its generator was 119 ms late |
| one submitter, 90,000/s in single calls: accepted p99 and goodput | 1,201 ms and 47,039/s; 1,098 ms and 47,942/s; **2,117 ms** and 41,951/s, with a generator 453 ms late |
| four submitters, 90,000/s | 1,287 ms and 35,822/s; 1,571 ms and 34,651/s; 1,154 ms and 35,150/s |
| four submitters, 225,000/s | 1,313 ms and 37,712/s; 1,262 ms and 39,196/s; 1,465 ms and 37,559/s |
| a fifth submitter with 50/s beside those six runs: p99 | 635 to 723 ms, with no miss |
| a 15,000-payout file through a gateway, verified, five runs | 0.87, 0.81, 0.89, 0.88 and 0.93 s |

Random pairs every 0.3 to 1 s have the least margin. With 500 monitors, two more seeds gave 1,154 ms, and 1,287 ms with two submitters; a pass then had a p99 of 841 ms.
A seed that [an evening](rehearsal.md) had found gave **1,955 ms** in a run of 30 s with monitors, and 1,480 ms with two submitters.

## A second onset

I first blamed the generator for the 2,117 ms. But calls of 20 payouts, with a generator that was at most 15 ms late, gave 2,315, 1,842 and 1,540 ms at 90,000/s, and 882 to 909 ms at 225,000/s.
Each of the slow runs had a second without any refusal in the middle of the overload. The SDK had forgotten the overload after 0.6 s, and needed 1.2 s of growth to detect it again.

| Rule | Accepted p99 at 90,000/s in calls of 20, ms | Kept |
|---|---|---|
| refuse every waiter for 10 s after an overload | 909 | no |
| take growth for overload for 10 s | 994 | no |
| take growth for overload for four window durations | 1,154, 994 and 1,165 | yes |

Each refusal renews that time, so with 10 s, stalls every few seconds could prolong one overload for ever. The kept rule gave 974, 984 and 1,165 ms at 120,000/s, with a goodput of 44,000 to 49,000/s,
and 1,087, 1,055 and 965 ms with single calls at 90,000/s. The goodput at 90,000/s in calls of 20 was 41,000 to 48,000/s, against 57,000 to 65,000/s before and 60,000/s with the second rule. The steal time had risen
from 5% to over 30% in between, so I do not know what the rule itself costs.

## A restart is slower than a pause

The schedules only pause. Killing the processes instead showed a cost of about a second, which exceeds the bound after short absences. A run of 50 s with T = 4 s had stalls of
1.43 to 1.79 s, against 1.67 s. These are the times from the start of the processes, for 30 returns after 1 s:

| Reached | Fastest return, ms | A median one | Slowest |
|---|--:|--:|--:|
| the state is restored | 175 | 289 | 570 |
| the spool and the vote log are open | 280 | 553 | 915 |
| the peers are connected and have reported | 476 | 760 | 1,105 |
| the replica has caught up | 636 | 889 | 1,202 |
| the signer has rebuilt 2,000 shares | 798 | 1,075 | 1,428 |
| the replica votes | 809 | 1,114 | 1,656 |
| the first receipt | 1,053 | 1,354 | 2,015 |

Not decoding the spool's applied envelopes had already halved the CPU time of a start. No remaining step dominates. The replay could be shortened by more frequent snapshots, and
the connections could be opened while the store is read. Neither was built, and both together would not bring the slowest return under 1,167 ms.

Thirty submitters exceed the bound too, by up to 1.4 s. Each SDK reconnects, resends and refills nonce pools for the returning pair, but I did not trace which of these matters.

## After the faster start and the new window

Three groups of machines repeated the schedules side by side, with the seeds 1, 2 and 3 and a 6-core generator each. The builds were 1b8f6e9 (A), 6b1d4b4 (B), which changes the window of
several clients, and 559ec1e (C), which starts a little sooner. No run had a wrong answer. The only misses were 86,767, 86,471 and 87,844 refusals during the stalls after 120 s.

| A pair returns while another fails | Build | Length, s | Longest stall, ms | Bound, ms | Steal, % |
|---|---|--:|---|---|---|
| paused for 1 s | C | 90 | 364; 432; 538 | 1,167 | 5; 15; 11 |
| paused for 4 s | C | 90 | 760; 880; 1,116 | 1,667 | 6; 16; 8 |
| paused for 15 s | B | 180 | 2,095; 2,197; 2,680 | 3,500 | 8; 12; 23 |
| paused for 60 s | C | 175 | 5,443; 5,769; 6,298 | 11,000 | 13; 8; 11 |
| paused for 120 s | C | 175 | 11,580; 11,128; 11,551 | 21,000 | 21; 10; 15 |
| paused for 15 s, 30 submitters, one return | 60808f4 | 25 | 2,884 | 3,500 | 11 |
| killed for 1 s | A | 180 | **1,247; 2,086; 1,317** | 1,167 | 12; 7; 6 |
| killed for 1 s | C | 180 | 1,141; 1,142; **1,358** | 1,167 | 10; 15; 7 |
| killed for 4 s, three returns | 892a0e0 | 30 | 1,509 | 1,667 | 9 |

The stall after 120 s is 2 s longer than before. The window of ranges is now 8 instead of up to 12, which is the likely cause; I did not measure it by itself.

| Fault | Build | Length, s | Worst-window p99, ms | Steal, % |
|---|---|--:|---|---|
| a random pair every 0.3 to 1 s, with 500 monitors | A | 180 | 1,602; 955; 1,494 | 14; 8; 11 |
| the same with the seed that gave 1,955 ms, without monitors | 892a0e0 | 30 | 783 | 13 |
| disjoint pairs every 2 to 4 s | C | 180 | 1,213; 965; 1,055 | 19; 8; 19 |
| random pairs every 2 to 4 s | B | 180 | 1,955; 3,059; 3,029 | 7; 8; 42 |
| a pair, and a third party for 40 ms of every 100 ms, with 500 monitors | C | 180 | 402; 357; 760 | 11; 12; 16 |
| 1% loss, from the tenth of 48 seconds | C | 40 | 265; 275; 289 | 10; 25; 13 |

**The third run with random pairs had a stall of 2,600 ms, beyond its bound of 2,140 ms.** One of its parties lost 42% of its CPU time to the host. The other two runs kept the bound.

| Overload for 12 s | Build | Accepted p99, ms | Goodput, 1,000/s | Generators' lateness p99, ms |
|---|---|---|---|---|
| one submitter, 90,000/s in calls of 20 | A | 1,326; 1,213; 1,034 | 55; 43; 47 | 53; 60; 37 |
| one submitter, 225,000/s | A | 1,897; 1,014; 1,408 | 50; 45; 46 | 83; 124; 104 |
| four submitters on one machine, 90,000/s | A | 1,718; **2,797**; 1,994 | 44; 40; 43 | 457; 1,034; 427 |
| four submitters on one machine, 225,000/s | A | 1,842; **2,181**; 1,787 | 44; 41; 45 | 927; 1,339; 760 |
| four on one 8-core machine, 80,000/s in single calls, 16 s | 60808f4 | **3,152** | 45 | 681 |
| four submitters on four machines, 90,000/s | C | 1,313; 1,237; 1,618 | 60; 56; 56 | 11; 10; 10 |
| four submitters on four machines, 225,000/s | C | 1,109; 1,524; 1,494 | 57 | 16; 16; 14 |
| 25 Mbit/s, one submitter, 24,000/s in single calls | A | 1,237; 1,287; 1,339 | 13; 12; 11 | 4; 19; 4 |
| 25 Mbit/s, one submitter, 60,000/s in calls of 20 | A | 1,394; 1,422; 1,735 | 11; 11; 11 | 2; 3; 2 |
| 25 Mbit/s, four submitters, 24,000/s in single calls | A | 1,805; 1,555; **2,181** | 7.5; 7.9; 8.3 | 11; 13; 5 |

The third runs at 25 Mbit/s had a steal time of 53 to 59%. In the last two runs on four machines at 225,000/s, one generator wrote no result, probably because my script ended it too early.
Those two figures cover the other three. All six runs on four machines had 1% loss, which I had failed to remove.

Several runs gave no figure through my own mistakes. In one, a killed replica was never started again, because its command line was read during its `exec`; the stalls were then 2.6 to 3.9 s, with
three parties down. Seven others began before their servers had. Pairs for 15 s of 19 s, lying leaders by themselves, 500 IOPS, unequal distances, UUIDs, random messages and the capacity were not repeated.
