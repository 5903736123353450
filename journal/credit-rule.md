# One rule for the credit window

## Problem

The [window](credits.md) had two modes. Below 10,000 credits a second a party counted as small: it believed its estimate of a commit's queueing without a measured wait, divided its first grant by up to four,
and tolerated only a part of the commit time. But a party cannot tell a small capacity from a small or young load. So [a cold start](bugs/cold-start-on-slow-links.md) and [packet loss](bugs/credits-packet-loss-refused.md) were treated as overloads.
Its throughput was measured in rounds of at least 160 ms, and a stall began after 570 ms. Both values were found by search.

## The rule

A grant is the largest of three terms, at a party of any size.

| Term | Value | Purpose |
|---|---|---|
| measured | throughput × (base latency + 400 ms) | It holds the queueing delay at that target. |
| slow start, only without a queue | max(2 × throughput, 15,500/s) × base latency | It covers a throughput that has not been measured yet. |
| floor | 2,400 credits for all clients | A delay that the load does not cause cannot shrink the window to nothing. |

Each delivery is a sample of the throughput, as in BBR, so there are no rounds. The modes, the division by four, the least round and the memory of a standing queue are gone.

## What failed on the way

The figures of the queue model are exact. The real ones are the highest p99 of accepted calls when four clients overload a cluster on one core, or on links of 10 Mbit/s, on a busy host. The earlier code had 1.2 to 1.65 s and 1.0 to 1.2 s there.

| Variant | Result |
|---|---|
| Every sample lowers the rate. | A disk that slows down leaves a gap between deliveries, and the window fell when it had to rise: 1.55 s at a base latency of 1 s. Samples across a change of the commit time now only raise it. |
| The rate is the peak of the samples. | The model passed. On one core the samples scatter, and it had 1.45 to 1.65 s, against 1.1 to 1.44 s with their mean in an overload. |
| Slow start subtracts the estimated queueing instead of ending. | On 10 Mbit/s the pings were stuck behind the load, 10,000 credits got in, and calls took 5 to 7 s. |
| Only a delivery shows saturation. | On 10 Mbit/s the first one came after 1.2 s, and the calls that had waited took 2.2 to 2.5 s. The oldest open submission now counts too. |
| The base latency has the latest commit time. | The estimate is noisy, and each low value let work in: up to 2.15 s on one core. It now has the lower of two rounds. |
| A floor of 1,024. | It gained nothing on 10 Mbit/s, and left capacity unused after an outage. |
| Saturation begins at 4/5 of each client's own target. | It refused fewer calls of 400 clients, but the onset of an overload took 1.16 s instead of 1.0. |
| The samples of a stall restart at its end. | No gain. |

## Changes in the client

- **Clients that start together stayed in lockstep**, since all had the same gap. Each round of 400 envelopes formed a queue of 350 ms at 100,000/s, which also counted as saturation. Each client now shortens the gap by its own random fraction, up to a quarter.
  In the model that alone lowered the steady p99 from 1.05 to 0.70 s, and ended the refusals that had lasted for ten seconds. The largest gap fell from 550 to 450 ms, which also shortens each round of slow start.
- **A saturated client spent its grant on envelopes.** At 1% loss, 1,450 requests a second took 5,000 credits a second. It now holds an envelope back while those in flight take a fifth of the grant.
- **A gap between two bursts of answers counted as growth** while a stall's backlog drained, so new calls overtook the oldest. That made several tests of the model chaotic. The threshold now grows with the backlog.
- [Brief silences no longer count as a recovery](bugs/overload-taken-for-recovery.md).

## On separate machines

**The question.** Do 400 clients reach 100,000 payouts/s from an idle cluster without a refusal, also with two faulty parties, and do 120 and 400 clients stay under 1 s at 12,000/s?
One machine cannot answer it: on 32 shared cores, 400 clients saturate the host with either build. Seven parties and six client machines of eight cores are enough.
