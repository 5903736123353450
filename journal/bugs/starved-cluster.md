# A cluster with too little CPU time changed terms, and signed late or not at all

Status: fixed. Rank 2.

**Found by** models that ran the fault tests on a contended host, and with the race detector on one core.

**How it showed.** No block was applied for 17 to 100 s while terms changed.

**Is it the cause of the [envelope burst](protocol-small-envelope-burst.md)?** No. I put all fourteen servers on one CPU, at niceness 10 beside busy loops, and sent 100 payouts/s for 25 s. The mempool's lists stay short at that rate. Each row is one run on a shared machine.

| Build | Busy loops | p50 and p99, ms | Longest stall, s | Misses of 2,500 | Last term |
|---|--:|---|--:|--:|--:|
| 97c0637 | 4 | 1,287 and 2,999 | 1.7 | 0 | 23 |
| with the bounded scans | 4 | 1,555 and 2,661 | 1.6 | 0 | 26 |
| with the bounded scans | 12 | infinite | 18.3 | 2,132 | 30 |

**Cause.** A receipt takes six steps, each of which waits for five hosts to be scheduled. Once that exceeds the highest margin of 400 ms, leaders are replaced, which costs more CPU time. The timeout grows further only while terms finalize nothing.
The simulation shows the same without any cost of computing. Each host stops for half of the time, and there are three seeds:

| Longest stop, ms | p99 of 10 s, ms | Rise of the term in those |
|--:|---|---|
| 150 | 384 to 469 | 1 |
| 300 | 692 to 773 | 2 to 7 |
| 500 | 1,244 to 1,571 | 38 to 50 |
| 1,000 | 1,635 to 2,596 | 20 to 38 |

Disks whose fsync takes 100 to 200 ms are at the same edge: eight seeds gave a p99 of 1.6 to 2.4 s.

**Options.** A higher maximum of the margin would end fewer terms, but [three term changes](three-term-changes.md) already exceed 2 s with the present one. No timeout makes six steps fit into 2 s when hosts stop for a second.
I did not explain the 635,954 refusals of an earlier rehearsal.

With slow disks, the estimate of the round trip falls now and then from 360 ms to 200 or even 42 ms, since it keeps the lowest sample of each interval. The leader then times out.
These attempts have six seeds of 30 s with such disks, and the three seeds of the last row above:

| Attempt | Slow disks: p99 of 10 s, ms | Term changes | Starved hosts: worst p99, ms |
|---|---|--:|--:|
| none | 1,280 to 2,627 | 44 | 2,596 |
| a margin of two round trips less 120 ms | 1,292 to 2,665 | 35 | 2,596 |
| an estimate that falls by at most 100 ms a second | 1,275 to 2,222 | 36 | not run |
| a margin of 10 s, to find the bound | 1,264 to 1,362 | 0 | 2,269 |

So starved hosts miss the promise even without timeouts. Slow disks would need a measure of the peers' fsync time that two faulty parties cannot raise. I kept none of the three.

**Fix.** The [leader timeout follows the quorum's response time](../quorum-response-time.md), and a receipt [waits for fewer fsyncs](../serial-fsyncs.md). On real processes, hosts that stop for up to a second had at most one
term change in 25 s instead of 71 to 77, and a worst window of 2.0 to 2.3 s instead of 2.7 to 2.8 s. I did not repeat the runs on one CPU beside busy loops.

**What remains.** Such hosts still exceed 2 s, as they did in the simulation with no timeout at all. Fewer than five of them run for 77% of the time, so the promise does not cover them.
[Sizing](../../docs/reference/sizing.md#slow-disks-and-hosts) states the limits for disks and hosts.

**Test.** `TestSlowQuorumKeepsItsLeader` replaces the expected failure. It requires the promise with fsyncs of 200 ms and stops of 500 ms, and a stable leader beyond those. `TestSlowHosts` runs real processes.
