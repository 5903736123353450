# The fast network and many clients, on separate machines

## Questions

One shared machine of 32 cores cannot answer these, because the parties alone need 56 cores, and the clients compete with them.

1. Do 100,000 payouts/s keep a worst window under 1 s on the fast network, without a miss? The cases are no fault, two parties down, and a pair that returns after 15 s, 4 s before another fails.
   The [credits](credits.md) and the new [catch-up window](catch-up-window.md) have never run at that rate.
2. Do 120 and 400 clients that start together stay under 1 s at 12,000/s in all? Do 120 cost the servers at most twice the CPU time of one?
3. Do a [restarted pair](bugs/restart-return.md) and [single calls through gateways](bugs/evening-single-calls.md) keep their bounds on the reference network?

The smallest set-up has seven parties of 8 cores, and four machines of 8 cores for the clients.

## Method

Each party ran as an unprivileged user on its own virtual machine, from a fresh copy of one cluster with 2,000 keys and 40 submitters. The links had an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s, and the kernel allowed BBR.
Every client was a process of `test/schedule/runschedule`, with 1% retries and 0.1% conflicts. I added logging and an optional first period of load to a copy of it. The worst window is that of the worst client. No run had a wrong answer.

**The hosts withheld much CPU time.** "Steal" is the highest mean of any party's machine, and then of any client's. Traffic goes through tunnels that use the machines' cores. All builds have the vector arithmetic, and all but `9c60989` the rules of version 5.
"Fixed" is `7121ca8` with the [change below](#a-cold-start-was-refused). "Final" also has its limit to parties that are not small, as the code has now.

## With an MTU of 1,500

The first machines had the MTU of the fast network. Four clients started on an idle cluster, and sent 100,000/s in calls of 20 for 20 s.

| Build | Misses | p99 of the answered calls, ms | Steal, % |
|---|--:|--:|---|
| `1a342ed` | 961,720 | 730 | 67; 22 |
| `9c60989` | 69,320, all in the first 2 s | 873 | 48; 42 |
| `1a342ed` | 55,340, all in the last 5 s | 2,715 | 40; 20 |

At 12,000/s, one run each of `1a342ed` had no miss. One client had a worst window of 310 ms, 120 had 1,109 ms and 400 had 1,225 ms. The servers took 582, 1,009 and 1,366 µs a signature, with a steal time of up to 52, 67 and 43%.

Without a fault the parties were 75 to 87% busy, steal time included, which left nothing for a fault. So **all other runs had an MTU of 60,000**, on other machines, which lowers the tunnels' work and the number of lost packets.
The goal is therefore not shown at an MTU of 1,500.

## 100,000 payouts a second

Four clients sent calls of 20. "Cold start" covers their first 7 s, from an idle cluster, and the other columns the load that followed at once. It lasted 12 to 20 s, and 46 s with `pairs-15s-of-19s`, which has one return before another failure.
"Two down" kills the first leader and its successor after 5 s. Midway I replaced a party's and a client's machine, which had the highest steal times. A run on the new ones has an asterisk. Each group is in the order of its runs.

| Fault | Build | Cold start: misses; p99, ms | Misses | Worst window, ms | Longest stall, ms | Steal, % |
|---|---|---|--:|--:|--:|---|
| none | `0bb294b` | 39,180; 1,131 | 0 | 598 | 202 | 54; 55 |
| | `7121ca8` | 0; 1,249 | 0 | 909 | 461 | 55; 65 |
| | fixed* | 0; 900 | 0 | 259 | 192 | 43; 24 |
| | `7121ca8`* | 0; 783 | 0 | 273 | 156 | 54; 24 |
| | fixed* | 0; 1,787 | 0 | 320 | 181 | 24; 20 |
| | fixed* | 0; 1,879 | 0 | 267 | 167 | 30; 47 |
| two down | `0bb294b`, with logging | 35,760; 1,684 | 0 | 1,422 | 393 | 52; 24 |
| | `9c60989` | 0; 301 | 0 | 648 | 329 | 52; 5 |
| | `7121ca8` | 19,500; 1,480 | 0 | 1,065 | 956 | 48; 44 |
| | fixed* | 0; 654 | 0 | 955 | 276 | 34; 14 |
| | fixed* | 0; 716 | 0 | 552 | 228 | 34; 12 |
| | fixed* | 0; 839 | 0 | **1,154** | 480 | 30; 17 |
| | final* | **73,420**; 3,808 | 0 | 831 | 523 | 24; 71 |
| a pair returns | `0bb294b` | 18,120; 2,014 | 145,000, all of one client | | 488 | 34; 60 |
| | `9c60989` | 0; 1,044 | 184,240 | | 6,130 | 34; 48 |
| | `7121ca8` | 115,180; 1,213 | 110,100 | | 1,704 | 36; 34 |
| | `9c60989` | 0; 1,201 | 296,050 | | 8,746 | 32; 13 |
| | `7121ca8` | 0; 1,165 | 68,240, all of one client | | 2,437 | 22 or more; 40 |
| | fixed* | 0; 2,075 | **87,700** | | 2,862 | 26; 14 |
| | fixed* | 0; 730 | 0 | **3,587** | 2,587 | 14; 21 |

An overload of 300,000/s had an accepted p99 of 1,752 ms and 143,000 answers a second with `7121ca8`. The fixed build had 1,380 ms and 175,000, on the new machines.

**The returning pair misses its goal.** In the two runs that I traced, it applied about 370,000 payouts a second, and had caught up after 4 to 5.5 s. To be ready for the next failure it needs 475,000.
Its replica used 3.6 of 8 cores. A third of that went to parsing and preparing fetched envelopes, and the serial stages that sequence and hash were 46 and 43% busy. It fetched about 220 Mbit/s.
So no single resource was full, and I did not find what it waits for. In the first run the pair was just in time, and three clients had a worst window of at most 604 ms. All stalls were within the return bound.

## A cold start was refused

With `0bb294b`, a client's grant was only 0.3 s of its rate, and all parties reported saturation throughout. Logging showed commits of 100 ms, and a total latency of 165 ms. But an envelope of 500 requests takes 2 to 7 ms to enter the mempool,
and the pings had a peak delay of 20 to 50 ms. The estimated wait for processors and links was therefore longer than the whole commit. `a84677a` kept that estimate from shrinking the window, but it still meant saturation.
That ends slow start, and lets the SDK refuse a queue that only waits for a larger grant.

A commit now counts as queued only if its measured wait confirms the estimate. None of the eight cold starts with that rule had a miss, while five of the eight with `0bb294b` or `7121ca8` had. That is no clean comparison: the machines changed between most of them, and the only
pair of runs on the same machines had no miss in either. `TestQuickCommitsOfLargeEnvelopesAreNoSaturation` has the measured times, and fails without the rule. A cold start with the fixed build still had a p99 of up to 2.1 s, where `9c60989` had up to 1.2 s.

The rule could delay the detection of an overload, so I alternated both builds on two cores of one machine, with four clients for 10 s:

| Highest p99 of accepted calls, ms | `7121ca8` | Fixed |
|---|---|---|
| the cluster on one core, 24,000/s | 1,065; 1,586; 1,120 | 1,154; 1,394; 1,213 |
| links of 10 Mbit/s, 20,000/s | 1,055; 1,602; 1,142 | 1,300; 1,076; 1,201 |

That showed no cost, but `TestReleaseGatewayKeepsFairShare` did. On two cores the new gateway got just under 0.33 of the first overload, which failed the test, and then 0.36. Without the rule it got 0.39, 0.37 and 0.35.
My guess is that slow start overshoots a link of 10 Mbit/s. The final rule therefore applies only above about 10,000 credits a second, and smaller parties behave as before. With it, four runs passed with 0.34, 0.33, 0.38 and 0.34, the first two beside other work. That cluster signs about 4,000 a second, so the rule should not act there, but I did not confirm that with a trace. The test has little margin on two cores.

The final rule had one run on separate machines. Three clients started without a miss, and with a p99 of at most 467 ms. The fourth was refused 73,420 times, while its host withheld 64 to 88% of its CPU time.

## Many clients

All client processes started at once, 30 or 100 on each machine, with 40 submitters. Their load of 12,000/s in single calls began together 11 s later, and lasted 16 or 18 s. All became ready, and no request was missed.

| Clients | Build | All ready, s | Worst window of the worst and the median client, ms | Servers, µs a signature | Steal, % |
|--:|---|--:|---|--:|---|
| 1 | `7121ca8` | 0.3 | 179 | 485 | 51; 13 |
| | fixed* | 0.3 | 249 | 516 | 46; 0 |
| 120 | `7121ca8` | 2.3 | **1,177**; 510 | 877 | 58; 75 |
| | fixed* | 2.3 | 505; 481 | 733 | 27; 26 |
| | fixed* | 2.3 | 558; 505 | 853 | 40; 33 |
| | fixed* | 2.2 | 701; 485 | 923 | 37; 65 |
| 400 | `7121ca8` | 5.6 | **1,408**; 927 | 1,301 | 55; 48 |
| | fixed* | 6.4 | **1,142**; 918 | 1,245 | 44; 48 |
| | fixed* | 6.5 | **1,034**; 767 | 1,035 | 22; 47 |
| | fixed* | 6.8 | 900; 814 | 927 | 22; 13 |

In each run above 1 s, the worst client was on the client machine with the highest steal time. With 400 clients, the envelope gap of 550 ms leaves little of the second for such a delay.
I have no figure of `9c60989` here: I ended its runs on the first machines, and replaced a machine during its only other one.

## The reference network

The same machines had 100 Mbit/s for each party, whose servers were pinned to four cores. The MTU stayed at 60,000, and the tunnels could use the other cores, so this is easier than the [reference runs](reference-runs.md). The build was the fixed one, at 12,000/s.

| Schedule | Figure, ms | Three runs | Steal, % |
|---|---|---|---|
| `restart-1s`, three returns a run | stall; the bound is 1,167 | **1,255, 1,392, 1,641**; **1,306, 1,172, 1,392**; **1,219**, 1,088, **1,354** | 26; 35; 35 |
| `random-pairs-fast` for 24 s, with single calls through two TLS gateways | worst window | 1,994; 1,142; 1,494 | 52; 28; 45 |

No request was missed. Each gateway shared its machine with `custody bench`, which verified every receipt. Eight of the nine restarts exceeded the bound, so that bug remains.
The gateways kept 2 s, once narrowly. These runs had no liars, monitors or history checker, and do not replace an evening.
