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
- A queue counts as overloaded only once it has also grown by a whole grant.

## The sweep

Each constant was multiplied by 0.7, 0.85, 1.15 and 1.3, and the table counts the assertions of `go test ./internal/sdk` that then fail. The earlier `initialCost` served as both `minWindow` and `initialRate`.

| Constant | Earlier rule | This rule |
|---|---|---|
| `ownDelay` | 1, 2, 1, 2 | 1, 0, 0, 3 |
| `sharedDelay` | 1, 1, 3, 2 | 4, 0, 1, 0 |
| `minWindow` | 18, 7, 1, 3 | 2, 1, 0, 0 |
| `initialRate` |  | 11, 2, 1, 2 |
| `minStallTime` | 8, 1, 2, 2 | 3, 1, 2, 2 |
| `toleratedCommitTime` | 0, 0, 0, 0 | 0, 0, 0, 0 |
| `maxDeliveryGap` | 1, 0, 0, 0 | 1, 0, 0, 1 |
| `minRoundDuration` | 3, 1, 0, 1 |  |

So 12 of 28 variants pass, against 8 before. Only one variant causes a refusal that a test forbids: a floor of 1,680 under packet loss.

**The rule is not robust in `initialRate` and `minStallTime`.** Their product is the work that enters before the first commit. One test needs about 10,000 credits of it for commits of 2 s, and another allows little more before an outage
of 8 s. A party cannot tell the two apart, so those limits leave about 5% either way. Outside that range the two latencies grow gradually, by 0.25 to 0.75 s at 15%.

## On one machine

| Case | Earlier rule | This rule | `9c60989` |
|---|---|---|---|
| 1% loss, two wiped parties and gateway restarts on three cores: refused signing requests of about 50,000 | 3,624; 926; 2,800 | 51; 0 | 0 |
| the same before the last change to the client | | 2; 2,750; 0 | |
| one core with AVX-512: highest accepted p99, s | 1.2 to 1.65, once 7.3 | 1.4 to 1.8 | |
| one core with scalar arithmetic | 2.5 to 3.2 | 1.7; 1.7; 1.9; **2.4** | |
| links of 10 Mbit/s | 1.0 to 1.2 | 1.5 to 1.7 | |
| the first second of 30,000/s on 100 Mbit/s: p99, ms | 292; 364 | 298; 339 | |

The rows for AVX-512 and 10 Mbit/s are of the last variants before the commit. So an overload of a small cluster is slower than before, in return for the tolerance. A third pair of cold starts had misses with both rules, while its host withheld much CPU time.

**A larger cluster's overload is slower too.** One client offered 60,000/s to a cluster on four shared cores. In six alternating runs the accepted p99 was 1.21 to 1.56 s, against 0.98 to 1.22 s with the earlier window, and [eight cores](goodput.md) show more.
The likely cause is that the rate follows the peak of its samples until the queueing delay exceeds its target. Taking their mean from `saturationDelay` on gave 1.11 to 1.30 s in three runs, and passes the model.
I did not adopt it: with a mean, one early variant refused calls under packet loss again, and this one was not run there.
Since the [change of the demands](bugs/gateway-refused-beside-many-clients.md) it fails the model: a gateway that starts with 400 clients has 486 refusals. The model's test of packet loss passes with it. A `toleratedCommitTime` of 300 ms gave 1.14 to 1.22 s, but fails the test of slow disks on busy cores.

On 32 shared cores whose host withheld 4 to 18% of the CPU time, the first commit of this rule alternated three times with the earlier one, at 12,000/s. 120 clients had worst windows of 457 and 709 ms and once 17,698 misses, against 453 to 1,465 ms.
They cost the servers 852 to 882 µs a signature, against 693 to 796. 400 clients had 58, 22,987 and 68,095 misses, against 0, 14,498 and 20,388. This rule had the worse host in each pair, but the shorter gap does cost CPU time.

## On separate machines

**The question.** Do 400 clients reach 100,000 payouts/s from an idle cluster without a refusal, also with two faulty parties, and do 120 and 400 clients stay under 1 s at 12,000/s?
One machine cannot answer it: on 32 shared cores, 400 clients saturate the host with either build. Seven parties and six client machines of eight cores are enough.

The set-up was that of the [target's rehearsal](target-rehearsal.md), with four machines for the SDK clients, 16 submitters and no monitors. **Two or three of the parties' hosts withheld 40 to 65% of their CPU time in most runs**, and which ones changed. No answer was wrong.

| Load | Parties | Misses | The worst client's worst window, ms | The servers' µs a signature |
|---|---|--:|---|---|
| 12,000/s, 1 client | 7 | 0 | 244 | 459 |
| 12,000/s, 128 clients | 7 | 0 | 654; 667; 716 | 1,018 to 1,035 |
| 12,000/s, 400 clients | 7 | 0 | 709; 806; 900 | 1,315 to 1,394 |
| 100,000/s from idle, 400 clients and 4 gateways, first 45 s | 7, two of them on starved hosts | **33,745**, of which 31,445 at the gateways in the first 15 s | over 2,000 | |
| the same after one healthy party was killed | 6 | **about 50%** | | |
| the same for 25 s | 7, three on starved hosts | **259,145** | | |
| the same for 30 s | 5, with 1 to 23% withheld | **7,760** of 3 million | 1,823 and more | 204 |

**The target is missed.** The heavy refusals came whenever the quorum needed a starved host, and the commit then took 1 to 2 s. With five adequate hosts, 63 to 84% busy, 0.26% were refused.
A busy client that starts beside 400 others gets a small share and is told that it is saturated, so its grant grows slowly. That is the likely cause of the gateways' first refusals. It was [fixed in the queue model](bugs/gateway-refused-beside-many-clients.md) after these runs.
128 clients cost 2.2 times the CPU time of one, above the goal of two.

I also tried to raise the threshold of saturation by half of the envelope gap. Its two runs refused 23 and 39% with five parties, whose hosts then withheld up to 31 and 43%. That shows no gain, so it was dropped.
With that variant and one of five hosts at 60%, 400 clients at 12,000/s had 1,237 to 1,494 ms.

Three cold starts of 30,000/s on 100 Mbit/s had a first second of 767, 831 and 1,465 ms, and their later seconds were as slow. So these machines could not confirm that fix, and the release was not run on them.
