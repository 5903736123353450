# Hedging, batching and admission in the SDK

## Problem

Any two coordinators can be dead, paused, slow or lying, and with rotation each gets a seventh of the traffic, far more than
the 1% that p99 forgives. The same parties also stall ordering as leaders, which makes every coordinator look slow at once. A
resend makes its receiver sign the whole envelope again, so a hedge to two parties triples the cost of those requests.

## Method

`go test ./client -run '^$' -bench FaultOnset -benchtime 1x` sends 12,000 requests/s through the real SDK and transport to fake
replicas that answer after 200 or 500 ms. At the onset, ordering stalls for one such latency and two coordinators turn faulty.

All figures are single runs on a shared 32-core AMD EPYC machine whose load average was 200 to 500, so they are noisy: the case
without a fault gave an onset p99 of 1,035 ms in one run and 1,437 ms in another. They must be repeated on a quiet machine.

| Onset p99 / p99 from 10 s later, ms | latency 200 ms | latency 500 ms |
|---|---|---|
| stall only | 1,032 / 267 | 1,035 / 594 |
| paused | 529 / 303 | 927 / 611 |
| accepts and never answers | 721 / 333 | 1,533 / 596 |
| 1.6 times slower | 588 / 356 | 936 / 866 |
| false receipts | 815 / 290 | 1,123 / 664 |

That was the first run. Two later ones, on a saturated machine, gave 3,573 and 1,981 ms for "accepts and never answers" at 500 ms,
and one gave 2,089 ms for "paused". CPU starvation is the likely cause, but it has not been shown. The silent case has the least
margin below 2 s: the stall, the hedge delay and a second whole latency add up.

On a real cluster with 30 ms RTT at 1,000 requests/s, pausing two parties gave no miss and a worst-window p99 of 674 ms, against
360 to 510 ms in the seconds before. The machine could not sustain 12,000/s at the time.

## When to hedge

| Option | Result at 500 ms |
|---|---|
| Timer alone: 1.5 × the third-slowest median + 50 ms | A stall without a faulty coordinator caused 288 resends. With two silent parties: 370 resends, onset p99 1,785 ms. |
| **Timer, unless three parties are about as late** | 8 and 62 resends in two runs of the stall. With two silent parties: 68 to 196 resends. |
| The same, but hedging to one party | 33 resends and 1,462 ms. Not chosen: here the next party in the rotation is rarely the second Byzantine party, but a Byzantine party can arrange that, and a second hedge delay passes 2 s. |
| A token bucket for hedges | Not built. A stall would empty it just before the hedges that matter. A limit on concurrency came later: see [client-speed.md](client-speed.md). |

Three late parties include an honest one, so two Byzantine parties cannot suppress a hedge alone. They do lower the bar to one late honest
party; a backstop at 4 s bounds that. Pings every 100 ms find a paused party without waiting for the stall to end.

## Mistakes

- **A median against a median.** A party was slow if its median exceeded the third-slowest by a quarter. When all seven slowed down,
  the first median to move was penalized and reset, then the next, until all seven were on probation. A unit test found it. The
  comparison now uses the latest samples too.
- **A hedge delay fixed at launch.** On an overloaded real cluster latency rose while envelopes waited, and all seven honest parties
  were on probation within 4 s. The delay now follows the current latency. In the next overloaded run only the two paused parties
  were penalized.
- **A long trial.** A slow party passed its probe and then needed 16 samples to be caught again, which is over 1% of a window's
  envelopes: the 866 ms above. Two samples now end a trial. Two later runs gave 918 and 728 ms, so the gain is within the noise.
- **Descriptors.** With single HTTP calls under overload the load generator ran out of file descriptors. A gateway could do the same
  and then fail to redial a party, so it now keeps 128 in reserve.

## Batching

A fixed window of envelopes blocks on a stalled coordinator, and a fixed wait delays an idle client. Instead the gap between
envelopes is 0.3 ms for each one in flight, which settles at sqrt(latency × 0.3 ms). Measured at 12,000/s: about 110 envelopes a
second at 200 ms and 73 at 500 ms.

## Admission

A fixed limit cannot serve both ends: a stall at 12,000/s needs room for more than 18,000 requests, which is 9 s of work for a
cluster that signs 2,000/s. So the limit is 36,000 until no answer has been faster than 1.5 s for a second, and then 1.5 s of the
measured throughput. In a queue model at twice the capacity (2,000, 15,000 and 120,000/s), goodput stays above 99% and latency under 2 s.

The cost is the onset of overload: up to 36,000 requests are admitted before a standing queue can be told from a stall. A real cluster
that was limited to about 3,000/s and offered 12,000/s answered that backlog with a p99 of 7.8 s, and five calls ended as unavailable.

## Verification

`BenchmarkVerifyReceipts`: 54 µs a receipt in envelopes of 64 and 41 µs in envelopes of 512, with about one allocation each.
`crypto/ed25519.Verify` alone took 49 to 84 µs on the loaded machine.
