# A measured window for catching up

## Problem

At 100,000 payouts/s on links of 1 Gbit/s, a pair returned after 15 s and another failed 4 s later. Calls stalled for 5.8 s, and 97,720 were missed. To avoid that, a party must apply 1.9 million payouts in 4 s, or 475,000 a second.
It had 8 ranges open, a constant for 100 Mbit/s. At about 1,000 payouts a range and 45 ms a response, that is 180,000 a second on any link.

## Method

One machine cannot carry that load beside the emulator, so `BenchmarkCatchUp` in `test/catchup` builds the backlog offline: 1.5 million payouts in 110 MB, or 180,000 in 13.7 MB. It wipes the returning parties, and times them from their first
fetched byte until they have applied it. The packet emulator gives 30 ms and 0.1% loss. All replicas and the emulator share 8 cores of a busy virtual machine. The versions ran alternately.

```sh
CUSTODY_TEST_BINARY=./custody go test ./test/catchup -run - -bench CatchUp -benchtime 1x -count 3 -dir DIR -returning 2 -failed 2
```

| Ceiling | Payouts a second |
|---|--:|
| 100 Mbit/s, with 4% for headers, at 76 bytes a payout | 158,000 |
| 1 Gbit/s | 1,600,000 |
| the chain alone on those 8 cores, by `BenchmarkChain` | 784,000 to 832,000 |

## Results

These are seconds. With two other parties down, the servers set no limit.

| Link | Case | 9c60989 | Now |
|---|---|---|---|
| 1 Gbit/s | one party, two others down | 7.8, 8.2, 7.8 | 3.0, 2.6, 2.7 |
| 1 Gbit/s | a pair, two others down | 8.3, 8.5, 8.6 | 4.7, 4.9, 4.3 |
| 1 Gbit/s | a pair, five others up and idle | 9.1, 8.9, 8.6 | 6.9, 6.5, 6.8 |
| 1 Gbit/s | the same, in a build whose [budget](#the-servers-budget) assumes 100,000 payouts/s | | 6.6, 5.9, 5.6 |
| 100 Mbit/s | a pair, two others down | 1.39, 1.33, 1.44 | 1.32, 1.32, 1.32 |
| 100 Mbit/s | a pair, beside 8,000 live payouts/s | 2.6, 2.3, 2.1 | 2.3, 1.8, 2.1 |
| 100 Mbit/s at 350 ms | one party, two peers at 1 Mbit/s; on two cores | 12.1, 11.7, 12.0 | 6.0, 7.5, 5.5 |
| 12 Mbit/s, 60,000 payouts | the same at 30 ms | 5.1, 4.9, 5.5 | 5.0, 5.2, 4.8 |

One party reaches 500,000 to 580,000 a second, or about 70% of the chain's ceiling, including the first 0.3 s, in which the window grows. A payout costs the party 7.4 µs of CPU time, so a pair saturates the 8 shared cores, and the second row measures those.
The fourth row is slower than the second, although its budget is above that rate. Two more replicas and a running consensus then share the cores; I did not isolate the cause further.
On 100 Mbit/s a party reaches 137,000 a second, or 87% of the link. The live load's p99 was 402 to 536 ms before and 350 to 476 ms now, without a miss.

**The goal itself was not measured:** no run had 100,000 live payouts a second, a paused party, or cores of its own for each party. One party's rate is 5 to 20% above what the goal needs, and a paused one first has to reconnect. So the margin is thin.

## The window

It is 4, plus the number of ranges that have arrived within a target latency, with exponentially decaying weights. By Little's law the latency then settles just above the target. Below it, the window grows by itself, so there is no slow start, no
decrease on loss, and no estimate of the bandwidth. Two slow peers lower the rate only by the ranges that they hold.

Each row is one party with two others down, in one or two runs. The noise is about 0.2 s.

| Change | Seconds |
|---|---|
| 9c60989 | 7.8 |
| the window, with a target of 1.5 round trips and 20 ms | 3.1 |
| and a lookahead of 64 MiB instead of 16 | 2.7 |
| and a target of 2, 3 or 5 round trips | 2.9, 2.7, 2.6 |
| 2 round trips, with a lookahead of 32 MiB; of 64 MiB | 2.7, 2.5; 2.6, 2.8 |

A longer target gains little, and lengthens the queue on a slow link. Two round trips leave room for the retransmissions, each of which delays all later responses of its peer.

## Busy hosts

A busy host delays each range whatever the window, so a target of two round trips and 20 ms [let the window collapse](bugs/catch-up-window-on-busy-hosts.md). The latency of a range alone cannot tell that delay from the queue of a full link.

| Option | Result |
|---|---|
| A margin of 100 ms | It was the first fix. The simulated queue on 100 Mbit/s rose from at most 72 ms to 144. |
| Widen the window until the rate stops growing | Not built. A real rate varies by more than the plateau's threshold, so the window would mostly be wide. |
| The kernel's round trip, which has no scheduling delay | Not built. Each of 16 stripes gets about two samples a second, and a proxy hides the link. |
| The excess of the probes that start a catch-up, up to 80 ms, and a count of the ranges that wait for a core | Chosen. No range can have delayed those probes, and they include both hosts. It is one sample of each peer, so a host that becomes busy later counts only through its waiting ranges. |

On three busy cores, `BenchmarkCatchUp` with 180,000 payouts cannot tell the builds apart. These are seconds, from alternating runs.

| Case | 100 ms | 20 ms | Measured |
|---|---|---|---|
| one party on 1 Gbit/s | 1.27, 1.29, 1.25 | 1.34, 1.48, 1.34 | 1.29, 1.58, 1.02 |
| a pair on 100 Mbit/s | 2.43, 2.61, 2.18 | 2.19, 2.21, 1.89 | 2.21, 2.32, 2.16 |

The shorter queue shows in `return-4s`, at 2,000 payouts/s on those cores. The worst stall after a return was 872, 944 and 926 ms with the margin of 100 ms, and 578, 564 and 798 ms with the measured one. No run had a miss.
The two earlier runs with misses had 12,000 payouts/s, which three cores cannot carry, so they were not repeated. Neither was a catch-up at 100,000 payouts/s.

## The servers' budget

With five parties up, the budget is the next limit. Its floor of 4 MiB/s gives each of a pair 10 MB/s from five servers, which is no more than the old window allowed. It should grow from there, but the round trips of consensus rose by 10 to 15 ms when the
cores were busy, which counts as congestion. A host at 100,000 payouts/s may well do the same.

| Option | Result |
|---|---|
| Growth eight times as fast until the first congestion | 3.5 and 4.0 s for one party, against 3.5 s without it. Each congestion resets it. Removed before it was committed. |
| A higher threshold for congestion | Not built. It would hide the real queue of a link with a small buffer. |
| A floor in proportion to the load, from 16,000 entries a second on | Chosen. The required link grows in that proportion, and so does what a party has missed. At 100,000/s it is 26 MB/s, a fifth of 1 Gbit/s. |

The load is counted in block time, so that a server's own catch-up does not raise it. The cost: on 100 Mbit/s at 40,000 payouts/s, which is over three times its rating, two faulty requesters can take 84% of a server's link instead of 34%.

## Large ranges on a slow link

A catch-up on 12 Mbit/s beside two trickling peers had once taken over 30 s, for an unknown cause. Payouts did not show it, so I gave the backlog random messages of 300 bytes, in a local change of `BuildRequest`.
A range then has 330 kB instead of 70. These runs used two cores. The link needs 6.9 s for the 30,000 requests.

| Version | Peers | Seconds | Fetched MB, of 10 needed |
|---|---|---|---|
| 9c60989 | two trickle | 20.8, 16.0, 22.1 | 12 to 15 |
| now | two trickle | 18.6, 14.3, 14.4 | 11 to 14 |
| 9c60989 | none trickles | 27.9, 26.3, 25.2 | 19 to 21 |
| now | none trickles | 27.5, 20.3, 20.2 | 16 to 19 |
| a least window of 1 | none trickles | 38.3, 35.5 | 18 to 19 |
| ranges of 64 KiB | none trickles | 15.8, 18.5 | 13 to 14 |
| a silence timeout of 1 s | none trickles | 16.4, 18.5 | 13 to 15 |
| both of those | none trickles | 13.4, 11.3 | 11 |

**So the trickling peers are not the cause.** The time goes into needless hedges. The likely reason is that one response is a burst on 16 stripes, four times the link's queue, so that TCP waits for a timeout and the honest peer looks silent.
Neither remedy was kept. Smaller ranges add round trips to each return on the reference network, and a longer timeout delays the hedge of a peer that has just failed. Both count against the return bound, while this link has an eighth of the required bandwidth.
On 100 Mbit/s, 100,000 such requests took 2.87, 2.94 and 2.88 s before, and 3.02, 2.96 and 2.89 s now, without duplicates.

## Wrong guesses

For the first dozen runs the rate stayed near 250,000 a second, whatever the window. I blamed the retransmissions, and then the permits of the index's probes. But a development cluster gives each replica two of the eight cores, and the
replica was using 1.75. The benchmark now lifts that limit. So with two cores a party catches up at 250,000 a second, against 165,000 before.
