# An evening of single calls had a worst window above 2 s

Status: fixed. Rank 2.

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

**Third attempt.** A gateway on one core was paused and resumed for 7 s, under single calls. These are single runs.

| Calls a second, and its CPU use without pauses | Paused and running, ms | Misses | p99 of the answered calls, ms |
|---|---|--:|--:|
| 2,500; 39% | 50 and 50 | 0 | 278 |
| 2,500; 39% | 75 and 25 | 0 | 552 |
| 5,000; 60% | 50 and 50 | 0 | 406 |
| 5,000; 52% | 75 and 25 | 7,391 | 8,357 |
| 5,000; 61% | 400 and 400 | 1,286 | 7,270 |
| 7,000; 70% | 50 and 50 | 11,367 | 3,121 |

In the last two the generator also sent over a second late. So a gateway that was under 40% busy lost nothing. One that lacks CPU time for seconds answers far too late, probably because it takes its own slowness for a stall and lets calls wait.

With the generator on another core, a gateway that shared one core with the cluster answered batches with a p99 of 1.4 to 1.9 s. The 4.3 s needed the generator on that core too, and such runs still took 3.2 to 7.8 s.
The permits for batches do cost throughput: 25,000 to 35,000 receipts in 8 s, against 37,000 to 45,000 without them. But the p99 was then 2.2 to 2.9 s. Counting batches of up to 1 s as quick gave 40,000 and 61,000 at 2.3 and 1.9 s.
A limit of 0.75 s, and yielding before the run queue is sampled, gained nothing. I kept the permits as they are.

**Fourth attempt.** A [compressed evening](../rehearsal.md#a-compressed-evening) sent 40 million single calls through twelve gateways in 17 minutes. Four of them refused 102,027 calls, each while its host withheld about half of its CPU time or more.
No window exceeded 2 s while a gateway's host withheld under 35%.

**Fix.** Any answer after 2 s counted as a stall of the cluster, and let all calls wait for 4 s. A gateway without CPU time gives such answers itself, and so kept that limit.
The [limiter](../gateway-limiter.md) now takes no input from the cluster or from callers that leave, and a call waits for at most 1 s. A host that withholds CPU time still causes refusals, which no program can avoid.

**Tests.** `TestSlowAnswerLetsNoLaterCallWaitLonger` and `TestCallerThatLeavesShortensNoOtherWait` replace `TestSingleCallsUnderFaultsKeepPromisedLatency`, which passed with and without the bug.
`TestEvening` checks the history under that test's faults.
