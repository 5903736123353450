# The parties grant credits

## Problem

Each SDK [estimated the cluster's capacity](admission-window.md) from the latency of its own calls. With every fsync at 100 ms it took the higher latency for a queue, and refused up to 63% of 12,000 payouts/s.
Four clients on a very small cluster each assumed 12,000/s, and accepted calls took up to 4.3 s. No constant window fixes both, since one case needs 12,000 requests in flight and the other 2,500.
Hundreds of clients each sent an envelope at least every 120 ms, and the parties spent their time on envelopes.

[Package `credit`](../internal/network/credit/grant.go) describes the result. This page says how it came about.

## Designs considered on paper

| Design | Why not |
|---|---|
| A granted rate, with a token bucket at the client | It ignores the commit time by construction. But it is not self-clocking, so any bottleneck that the party does not measure, such as the client's CPU, builds an unbounded queue. |
| One window that follows only the signers' queue | Refills have the signer's lowest priority. Under overload the pools drain, and the queue forms at the client, whose tasks wait for nonces. |
| One window from the time until the release, divided by stated demand | A submitter that never releases raises that time, takes half of the window, and delivers nothing. The others' throughput then sets the next window, and it spirals down. |
| Returning the credits of everything that waits for its commit | At the onset of an overload the commit slows down, which admits more, which slows it further. |
| **Each client keeps the credits for its own throughput, and only the queue's allowance is divided** | Chosen. A liar or a slow client affects only the shared part. The rates converge to the division, as in FAST TCP. |

## What the queue model found

The model in `internal/sdk` runs the real admission, batcher and window. It kept the scenarios of the earlier tests.

| Version | Result |
|---|---|
| The window grows only with deliveries | A load of 12,000/s that starts at a base latency of 1 s had a p99 of 2.3 s, and at 2 s one of 7.3 s. Slow start now scales with the base latency. |
| The commit time is the age of the oldest submission, up to 2 s | A stall moved 2 s of load into the cluster, and calls after an outage took 6.1 s. The age now counts only up to 0.6 s, or 1.5 times the latest commit. |
| The commit time is only that age | When envelopes clump, the oldest is young, and the window collapses: 78% goodput at a base latency of 2 s. The least commit time of the last round is now a floor. |
| The client no longer tracks absent parties | The intermittent answers of a recovering quorum caused 5,700 refusals. That rule is back, since it estimates nothing. |
| "Saturated" means that the last delivery was queued | Four clients on a cluster that runs 30% of the time were held by their grants but not told so, and waited 4.4 s. It now also holds for 2 s after a standing queue. |
| The client tells a stall by the gaps between answers | It passed the model. On one core the gaps of an overload exceed a second, and accepted calls took 8 s. The party now decides. |

Several limits of the model tests are met narrowly, and a change of 20 ms in `ownDelay` crosses one or another. Two were changed. The model now includes the envelope gap, so the test of a cold start on a slow cluster allows for that:
30 clients at a round trip of 400 ms and a base latency of 2 s have a p99 of 2.29 s, where the earlier model allowed 2.1 s. And an outage may leave one envelope unanswered at the end of its test.

## What real processes found

I guessed that a queue would form after the commit, at the signers. That was wrong twice. These are single runs on four cores of a shared host, at a round trip of 30 ms.

**Processors.** With all fourteen servers on one core, the commit itself took 1.3 to 1.5 s, and the time after it only 0.3 to 0.8 s. The party took that for a slow disk, and raised its window.
The time in which the mempool takes an envelope tells the two apart: it was under 3 ms with a 100 ms fsync, and about 60 ms on average on one core. The commit was then 1.2 s longer than on an idle cluster, hence the factor of 20.
The wait for the chain's serial stage is measured separately, because on a large machine that stage can be the only bottleneck.

| Four clients at 6,000/s each, on one core | Highest p99 of accepted calls, ms | Receipts in 12 s |
|---|--:|--:|
| `9c60989` | 2,825 | 40,360 |
| the whole commit counts as base latency | 3,962 | 63,740 |
| less the wait for processors, starting with 3,072 credits | 2,117 | 42,720 |
| starting with 2,048 | 1,994 | 43,860 |
| 3,072, and a quarter of that wait is added to the envelope gap | 1,955 | 55,780 |
| 2,048, with that gap | 1,509 | 63,920 |

Released credits come back in small amounts, so without the gap the envelopes had about 20 requests.

**Links.** Behind the proxies of `custody dev --bandwidth`, the queue of a full link delays every vote, and again looked like a slow disk. Pings now report their delay. It counts only if two in a row are late, so that a paused host does not look like a full link.
A connection's own pings are late only now and then, so the party keeps a decaying peak.

| Four clients at 5,000/s each | Link, Mbit/s | Highest p99 of accepted calls, ms | Receipts in 10 s |
|---|--:|--:|--:|
| `9c60989` | 10 | 2,797 | 52,100 |
| without the link's delay | 10 | 6,781 | 58,920 |
| with the latest delay | 10 | 3,846 and 3,121 | 49,440 and 48,280 |
| with its decaying peak | 10 | 955 and 856 | 48,060 and 49,540 |
| `9c60989` | 20 | 2,055 | 99,400 |
| with its decaying peak | 20 | 873 | 97,780 |

**Many clients.** One process ran all clients on the same 32 cores as the cluster, with 12,000 payouts/s in all. One client cost the servers 480 to 504 µs a signature. These are single runs of 14 s.

| Gap for N busy clients | 120 clients: worst window, ms; servers' µs | 400 clients |
|---|---|---|
| `9c60989`: at most 120 ms | 1,120; 1,291 | 159,105 misses |
| 20 ms × (√N − 1), so 200 and 380 ms | 353; 932 | 5,776 misses; 1,324 |
| 30 ms × (√N − 1), so 300 and 550 ms | 448; 798 | 847; 1,114 |
| 40 ms × (√N − 1), so 400 and 650 ms | 552; 675 | 873; 1,091 |

The second rule with the square root made 30 overloading clients too slow in the model. The gap is therefore linear, 2.5 ms for each other client, which is a budget of 400 envelopes a second.
With a maximum of 500 ms, three runs of 12 s alternated with `9c60989`:

| Build | 1 client: worst window, ms; servers' µs | 120 clients | 400 clients |
|---|---|---|---|
| `9c60989` | 143, 141, 141; 498–524 | 1,436, 558, 661; 1,234–1,546 | 102,934 to 140,928 misses of 144,000 |
| `8c42fa9` | 143, 144, 141; 497–513 | 457, 453, 453; 845–927 | 2,014, 936, 1,131; 1,227–1,285 |

So 500 ms was too little for 400 clients on that machine, and the maximum is now the 550 ms of the earlier run. That was not measured again.
A file of 15,000 payouts took 0.63 to 0.65 s, and 0.57 to 1.02 s before.
The nonce pools needed no change. Each of 400 clients gets 128 nonces of a signer's budget, and its jobs have about 15.

**Slow disks.** These are single runs of `8c42fa9` at 12,000/s on eight cores. None had a miss.

| Fault | Worst window if it begins under load, ms | If the load starts on it, ms |
|---|--:|--:|
| every fsync takes 100 ms | 790 | 806 |
| two parties are down, and one fsync takes 150 ms | 900 | 865 |

## How much queueing to tolerate

A wait for processors need not come from the clients. With two flooding parties on four cores, at 3,000/s, the window refused 14,688 calls at a latency of 0.75 s. `9c60989` had no miss in one run, and 8,249 in another.
On 8 cores at 8,000/s, and on 32 at 12,000/s, neither had a miss. With a 100 ms fsync at 12,000/s on four contended cores, the window refused calls at a latency of 0.85 s. The factor of 20 overestimates there, because the disk hides the other waits.

| Variant | Flood on four cores: refusals | Slow disks on four cores: refusals | Overload of one core: p99, ms | Overload of 10 Mbit/s: p99, ms |
|---|--:|--:|--:|--:|
| all of the estimate counts, and lowers the whole share | 14,688 | 8,050 | 1,131 | 856 and 955 |
| it lowers only the initial credits | | 7,880 to 28,090 | 1,225 | 1,524 |
| a commit of 0.5 s is tolerated | 4,920 and 10,750 | | 1,408 and 1,634 | 1,718 |
| that, and the shared credits may last for 0.6 s (`490caa1`) | 0 and 2,205 | | 1,651 and 2,270 | 1,480 and 2,014 |
| it lowers only the initial credits, and 0.6 s is tolerated | | 0 and 0 | 1,897 | |

The tolerance prevents refusals at a normal party, and brings a very small one near 2 s. So it now grows with the throughput, and is complete at about 10,000 credits a second.
With that, the slow disks on four cores had no refusal and a worst window of 823 ms, and the overload of 10 Mbit/s a p99 of 1,249 ms, in one run each. The overload of one core alternated with `9c60989`:

| Build | Highest p99 of accepted calls, ms | Receipts of the four clients, in thousands |
|---|---|---|
| `9c60989` | 3,770; 2,940; 2,557 | 8.3–20.3; 5.6–6.2; 6.5–6.8 |
| `a84677a` | 1,408; 1,237; 1,422 | 8.6–10.0; 12.0–14.6; 8.4–9.7 |

Lookups had only 1/128 of a grant that writes filled. On a saturated cluster that was one or two in flight, and 30 a second waited for up to 6.8 s. They now have at least 80 credits.
Beside 1,500 lookups a second of 2 kB on links of 10 Mbit/s, 3,500 payouts/s had no refusal and a worst window of 936 ms, in one run. About 80 lookups a second were answered.

## Older programs

An SDK of `9c60989` still gets `other_load` in each pong, from which it takes its share as before. The new SDK needs that field too, to share the rate of hedges, so nothing was added for the old one.
With `8c42fa9` it took more than its share, because only the new client gave way to a full link. When two of each overloaded links of 20 Mbit/s, the old ones got 33,400 and 51,700 receipts, and the new ones 17,300 each.
`TestReleaseGatewayKeepsFairShare` failed with a share of 0.32 for the new gateway. Since a queue lowers only the initial credits, those four clients get 26,900 to 28,700 each.
In four runs of that test the new gateway had 0.39 to 0.41 of the first overload, and 0.47 to 0.50 of the second. I suspect the old SDK's first window of 7,200 requests for that difference.
Against a party that grants nothing, the new SDK assumes 8,192 credits and no saturation. Assuming saturation would turn each stall of a rolling upgrade into refusals.

## Limits

- A client that has met a standing queue within 2 s follows a slower disk only after a round of answers.
- A commit that suddenly takes over about 1 s is first treated as a stall, which delays the calls of that one round.
- In the model, 30 clients that start together at a base latency of 1.6 s have a p99 of 2.6 s while their grants grow, without a refusal.
- A call that newer ones overtake at the onset of a mild overload can still be admitted 1.2 s late. At 70,000/s on 32 cores that carry 60,000, the accepted calls of one 6 s run had a p99 of 1,974 ms, against 1,225 ms with `9c60989`.
- One client's report of its round trip and link delay affects only its own grant. Its claim of response bytes also raises the party's measured throughput, and so the others' latency under overload.
- Deferring the envelopes of a client that exceeds its grant has only unit tests. Each party defers on its own, and fetches what its peers acknowledge.

## A fair share beside an earlier SDK

After the change above, the new gateway still got only 0.34, 0.35 and 0.36 of the first overload in `TestReleaseGatewayKeepsFairShare`, whose limit is a third. It passed, but by chance.

The earlier SDK starts with a window of 7,200 requests, on a cluster that signs 4,000 a second, and then keeps 0.6 s of its own throughput in flight. A client that follows its grant
backs off from that queue, as a delay-based TCP does beside a loss-based one. The earlier SDK already matches 0.85 of the others' load, so the parties now do the same for the others.

| Grant beside a client that states no demand | The new gateway's share, first overload | Second overload |
|---|---|---|
| unchanged | 0.34, 0.36 | 0.51, 0.44 |
| at least 0.85 of that client's load | 0.42, 0.46 | 0.52, 0.49 |

The cost is latency while such a client overloads the cluster. The p99 of the first overload rose from 1.7 to 1.8 s to 2.0 to 2.4 s for the new gateway, and from 2.5 s (one run) to 2.8 to 3.6 s for the earlier one.
The matched load is at most 1.5 s of that client's deliveries, so a faulty submitter that only holds submissions open changes no grant.
