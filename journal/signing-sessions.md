# Signing sessions under faults

## Problem

A FROST session needs every member of its group. With groups of four rotating over seven parties, two faulty parties are
in 6 of 7 possible groups, and in 20 of 21 groups for the log key. ROAST guarantees termination but not latency. The goal
is that a fault costs one short delay, once, and that overload does not multiply the work.

## When to hedge

These were compared on paper; only the last was built.

| Option | Problem |
|---|---|
| Start all sessions at once, as plain ROAST does | Only one group of four fits in seven parties, and each extra session costs a whole signature's CPU. |
| A percentile of recent session latency | A party that answers just inside it raises it without bound. A burst after idle time exceeds it for every session at once. |
| The third-slowest party's latency, scaled by batch size | Two Byzantine parties cannot inflate it, but it lags behind a burst, and it needs a model of cost per item. |
| Lag behind the other members of the same session | Chosen. |

The clock starts when all but two members have answered. That moment is no later than an honest member's answer, and
it already contains the round trip, the batch size and the queues. The third-slowest party's round trip is a floor, since
the coordinator's own party answers with none. A session with three silent members has no reference and waits for a 2 s
timeout; that is more faults than the service promises to mask.

A party that answers just inside the hedge delay causes no hedge, so a second rule puts it on probation when its smoothed
lag passes half the slack. It can still add up to that much: about 17 ms at a round trip of 30 ms.

## Measurements

`go test ./internal/coordinator -run xxx -bench FaultOnset -benchtime 1x`: one coordinator, seven relays and signers in
one process, 1,800 requests/s (a seventh of 12,000) in a call every 10 ms, for 10 s. Two parties turn faulty after 2 s.
The figures cover the signing stage only. Single runs on a shared 32-core AMD EPYC machine with a load average of 20 to 55.

| Fault | 30 ms: p50 / p99 / max | Extra sessions | 80 ms: p50 / p99 / max | Extra sessions |
|---|---|---|---|---|
| none | 39 / 51 / 56 | 0 | 89 / 109 / 125 | 0 |
| silent | 42 / 71 / 141 | 5 | 92 / 243 / 427 | 23 |
| 300 ms late | 39 / 54 / 116 | 7 | 89 / 127 / 238 | 12 |
| just inside the hedge delay | 40 / 64 / 73 | 0 | 90 / 137 / 151 | 0 |
| refusing | 41 / 68 / 81 | 3 | 92 / 135 / 181 | 7 |
| invalid shares | 47 / 100 / 177 | 8 | 95 / 144 / 284 | 5 |

There are about 2,000 first sessions in a run. Two more runs of the silent case with no idle CPU gave a p99 of 93 and
123 ms at 30 ms, and of 210 and 319 ms at 80 ms.

On a whole cluster at 30 ms and 6,000 requests/s, on the same machine with 6% idle CPU and no fault, 11% of payout batches
were hedged and 18% as many probes ran. Under CPU starvation the slack therefore gives false suspicion, but no storm. It
has not been tuned on a quiet machine.

One coordinator at 20,000/s and 80 ms has **not** been shown. That needs about 15 cores at today's cost, and all three
attempts got fewer and fell behind (p99 of 4.4 to 10.8 s, with 41 to 122 extra sessions). With the same 1,600 signatures
in flight, at 4,000/s and 400 ms, pools held about 3,000 of 4,096 commitments in steady state and no sample was below 1,100
in two runs. So depth is not the limit at that rate; CPU is. Those runs, too, were short of CPU, with latencies of
0.43 to 1.7 s, and an earlier one had a p99 of 2.6 s.

## A coordinator that wastes signer time

Fair queueing divides a signer's workers, but lets a Byzantine party use all idle ones. Where parties share cores, that delays everything.
In `go test ./test/faults -run xxx -bench 'Faults/drain-pools$' -benchtime 1x` (12,000/s, 30 ms), one Byzantine party burns nonces with
refused jobs and another has answered envelopes signed again. Single runs on the shared 32-core machine, load average about 30.
Worker time is wall time, summed over the honest signers; each honest coordinator used 9 to 12 s.

| Rate-limited | Lasting p99 | Worst-window p99 | Refused jobs | Shares | Worker time: burning / repeating |
|---|---|---|---|---|---|
| nothing | 771 ms | 783 ms | 21,002 | 2.1 million | not measured |
| refusals and closed pools | 407 ms | 552 ms | 7,844 | 3.0 million | 37 s / 176 s |
| those and repeated entries (chosen) | 247 ms | 798 ms | 7,829 | 1.6 million | 35 s / 64 s |
| the same, at commit 3780406 | 270 ms | 410 ms | 5,403 | 1.5 million | not measured |

Limiting refusals alone gave the freed CPU to the second Byzantine party. All waste needs fresh nonces, so one leaky bucket for each
coordinator pauses its refills. The worst window varies between runs; the first eight pools are not limited.

A cap on one coordinator's share of the workers was rejected on paper: it also slows an honest coordinator that has most of
the load. An honest refusal or reconnection wastes at most one pool, and each new entry pays for one repeat.

## Wrong guesses and failures

- Building a signing package was expected to be costly, so the first version did it on a bounded set of goroutines, and
  let small calls merge while one was being built. It only copies bytes. The scheduler now sends sessions itself, and
  calls merge while it sends, while all cores aggregate, and while pools are empty.
- Rotation by the last session that used a party gave party 1 all 70 sessions of a test and the others 35 each: the four
  members of a group tied, and the lowest ID won every tie. Each request now has its own counter value, which gives 40 each.
- Capping probation at two parties, since only two can be faulty, was rejected on paper: every false suspicion would
  readmit a real fault to live traffic. A third suspect is probed at once instead, and its probation does not double.

## Known weaknesses

- A Byzantine party can still have every entry of the log signed once on each signer connection, and repeat as many.
- A signer cannot tell a Byzantine party's repeats from a client's, so mass resubmission slows that coordinator while others are active.
- Pausing refills does not limit jobs that name used nonces, the relay's reads for them, or the mapping of reopened pools.
- A probe has one item. A party that is slow only on large batches passes it, and is held back only by the doubling.
- One stalled signer of several puts its whole party on probation until the next probe.
- A lying party can make a coordinator validate commitments without end, on one core, by opening and closing pools.
