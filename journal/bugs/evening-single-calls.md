# An evening of single calls had a worst window above 2 s

Status: open. Rank 2.

**Found by** the model that ran the [rehearsals](../rehearsal.md) on separate machines.

**How it showed.** With 12,000 single calls a second under faults, one evening had a worst window of 3.0 s, and a later one 3.4 s and 789 refusals. An earlier attempt had 29,185 misses, after which the rehearsal kept its Byzantine proxies only during the lies.

**Cause.** The 3.4 s fell into seven seconds without an injected fault, in which a gateway's host withheld 47% of its CPU time. For the 3.0 s, the gateways and the generator had little CPU time left to drain a backlog. Neither was traced further.

**Attempt.** The scenario `evening` restores the original conditions on one machine: proxies throughout, single calls through a gateway, and the final comparison of the honest parties' logs. It has one block of the faults, and no refresh, wipe, archiving or 500 monitors.
I ran it twice at 12,000 payouts/s, with real packets on 20 shared cores.

| Load average | Requests | Misses | Violations | Worst window, ms |
|--:|--:|--:|--:|--:|
| 11 | 2,040,993 | 0 | 0 | 1,055 |
| 214 | | | | none: the cluster stalled, and the generator ran out of file descriptors |

So with CPU time to spare, the miss did not show, and idle proxies caused none. Three minutes do not replace an evening, and the miss on a [starved host](starved-cluster.md) remains.

**Second attempt.** After the parties began to [grant credits](../credits.md), I ran that scenario with faults of 12 s, and everything on 8 cores. At 6,000/s it had 794,355 requests, no miss and a worst window of 775 ms.
At 12,000/s those cores were overloaded from the first second, with 414,235 misses and no violation, so that run shows nothing about separate machines. The test below had worst windows of 0.65 to 0.73 s on three cores, and 1.4 to 1.9 s on two, in three runs each.
On separate machines, [three short runs](../fast-network.md#the-reference-network) with changing pairs had no miss, and worst windows of 1.1 to 2.0 s.
The bug stays open until a whole evening has been repeated on separate machines.

**Tests.** `TestEvening` checks the history. `TestSingleCallsUnderFaultsKeepPromisedLatency` is an expected failure that depends on timing. At its 1,000 calls a second, the bug shows only on a slow host: two cores gave 2,014 ms.
