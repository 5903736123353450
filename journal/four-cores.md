# 100,000 payouts a second with four cores a party

## Questions

One shared machine cannot answer these. The parties need 28 cores of their own, and the clients and a packet emulator would compete with them.

1. With four cores a party, do 100,000 payouts/s keep a worst window under 1 s on the [fast network](fast-network.md), without a miss, while two parties are down? `9c60989` held that with eight cores.
2. Does the same hold for private payouts?
3. At 100 Mbit/s, is the first second of a cold start at 30,000/s slower than with `9c60989`, as [two emulated runs](client-batch-sizes.md) suggested?

The smallest set-up has seven parties of 4 cores, and four machines of 8 cores for the clients, as in the earlier runs.

## Method

The builds were the production builds of `59490f2`, with the rules of version 5, and of `9c60989`. Both printed `arithmetic: vector (AVX-512)` on every machine, and each used its own `custody bench` as the client.
The machines were AMD EPYC virtual machines, and `ed25519.Verify` took 54 to 64 µs on the clients in the first three runs of `59490f2`. The links had an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s for each machine.
**The MTU was 60,000**, so nothing here shows the rate at 1,500. Traffic went through tunnels that used the parties' four cores. The kernel allowed BBR.

Each run started from a fresh copy of a cluster with 2,000 keys, 8 s before the load. Four submitters each ran
`custody bench --rate 25000 --duration 30s --batch 20 --payouts --retries 0.01 --conflicts 0.001`. The current leader and its successor were killed 11 to 12 s into the load.
No machine was replaced, and no run was repeated or left out. No run had a wrong answer.

The worst window is that of the worst client. Unlike the earlier table's, **it includes the cold start**. The column "after 7 s" is the highest p99 of any single second of any client after the first seven, which is an upper bound
of the figure in that table. "Busy" is the range of the five remaining parties after the failure, with steal time. "Steal" is the highest mean of a party's machine, and then of a client's, over the whole load.

## Two parties down

The rows are in the order of the runs.

| Build | Misses | Worst window, ms | After 7 s, ms | The clients' p50, ms | Longest stall, ms | Busy, % | Steal, % |
|---|--:|--:|--:|--:|--:|--:|---|
| `59490f2` | 0 | **1,770** | 667 | 202–242 | 500 | 64–82 | 12; 16 |
| `9c60989` | 66,020 | | | 558–581 | 392 | 74–90 | 23; 4 |
| `59490f2` | 0 | 701 | 531 | 206–235 | 228 | 60–80 | 19; 7 |
| `9c60989` | 25,900 | | | 462–481 | 520 | 74–93 | 15; 16 |
| `59490f2` | 0 | 592 | 471 | 198–240 | 209 | 67–79 | 8; 21 |
| `9c60989` | 364,180 | | | 730–865 | 557 | 67–94 | 29; 26 |
| `59490f2`, private | 0 | **2,159** | **2,338** | 196–275 | 409 | 56–79 | 21; 47 |
| `59490f2`, private | 0 | **2,203** | **2,247** | 398–402 | 418 | 71–91 | 27; 20 |
| `59490f2`, private | 0 | 775 | 806 | 257–289 | 264 | 61–92 | 18; 13 |

**Four cores hold the rate with two parties down, but one cold start exceeded 1 s.** In that run, one client had a p99 of 1,842, 1,509 and 1,065 ms in its first three seconds, before the failure, and the other three had worst windows of 581 to 709 ms.
That client's machine had the highest steal time, and it sent 1% of its calls at least 105 ms late. I did not trace it.

`9c60989` refused calls in all three runs, each time after the failure, and its answered calls had a p99 of 1.4 to 2.2 s. Its parties had more steal time in two of the three pairs of runs. In the other pair they had less, and it still refused calls.

**Private payouts had no miss, but kept 1 s in only one run of three.** In the first, a client's host withheld 47% of its CPU time, and it sent 1% of its calls at least 1.3 s late. The other clients had at most 520 ms.
In the second, all four clients exceeded 1 s after the failure, while one of the five remaining parties lost 31% of its CPU time and was 91% busy. The third had a party like that too, and stayed under 1 s.
These runs did not alternate with the others, and had more steal time, so they do not show what private payouts cost. With two parties down every receipt needs the slowest host, and four cores leave about 30% for that.

## A cold start at 100 Mbit/s

The same machines had 100 Mbit/s for each party. One client sent 30,000 payouts/s in calls of 20 for 5 s, without a fault. No request was missed.

| Build | p99 of each second, ms | p50, ms | Steal, % |
|---|---|--:|---|
| `59490f2` | 604, 350, 254, 242, 360 | 213 | 23; 3 |
| `9c60989` | 259, 150, 172, 174, 183 | 141 | 13; 0 |
| `59490f2` | **1,823**, 974, **1,177**, 965, 882 | 592 | 24; 1 |
| `9c60989` | 320, 206, 176, 171, 194 | 159 | 19; 1 |
| `59490f2` | 439, 198, 196, 223, 200 | 171 | 37; 4 |
| `9c60989` | 316, 462, 394, 213, 204 | 181 | 19; 1 |

**The regression is real.** The first second was slower in each pair of runs, with a median of 604 ms against 316. In one run the latency stayed near 1 s until the load ended, and I did not find why.
The parties had more steal time in each run of `59490f2`, but its best run had the most. The suspected cause is still the first grant of 2,048 credits, and is still not traced. The [bug's file](bugs/cold-start-on-slow-links.md) has later experiments in the queue model.

## A second series

The question is whether the [cheaper arithmetic](goodput.md) and the later credits bring the worst window under 1 s, with the cold start, for payouts and for private payouts.
The set-up is the one above, and the two kinds alternate.
The build was `49729ebc`. The clients were submitters with a grant of the 2,000 keys and of a namespace. No machine was replaced, no run was left out, and none had a wrong answer.

The first six runs all had misses. So six more alternated that build with `f9ef3dc3`, which has the same arithmetic but the earlier credits. Steal is the highest mean of a remaining party after the failure, and then that of a client.

| Build | Payouts | Misses | Worst window, ms | The clients' p50, ms | Steal, % |
|---|---|--:|--:|--:|---|
| `49729ebc` | clear | 276,840 | | 823–994 | 26; 40 or more |
| `49729ebc` | private | 318,760 | | 350–1,787 | 22; 45 |
| `49729ebc` | clear | 1,122,460 | | 1,142–2,969 | 50; 45 |
| `49729ebc` | private | 840,520 | | 1,165–2,661 | 45; 50 |
| `49729ebc` | clear | 716,320 | | 1,004–1,098 | 45; 15 |
| `49729ebc` | private | 32,460 | | 575–661 | 19; 27 |
| `f9ef3dc3` | clear | 208,080 | | 790–856 | 31; 16 |
| `49729ebc` | clear | 0 | 1,044 | 278–313 | 11; 18 |
| `f9ef3dc3` | private | 0 | 1,165 | 367–394 | 16; 20 |
| `49729ebc` | private | 0 | 2,096 | 343–453 | 10; 41 |
| `f9ef3dc3` | clear | 145,120 | | 610–701 | 37; 18 |
| `49729ebc` | clear | 181,720 | | 635–709 | 37; 31 |

**The goal is missed.** With either build, each run in which a remaining party lost 19% or more of its CPU time had misses, and each other run had none. The first series had no miss at up to 31%, and
these machines did not run its build, so **a regression since `59490f2` is not excluded**. In most runs the latency also rose during the last ten seconds, when the log had over two million payouts.
One cause may be the request ID index, whose merges and filters [then cost almost twice as much](goodput.md#what-remains). I did not profile a party on these machines.
