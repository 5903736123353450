# Accepted calls take over 2 s when clients overload a cluster on one core

Status: open. Rank 2.

**Found by** a model that repeated the overload of one core after the [change of the credit rule](../credit-rule.md).

**How it shows.** Four clients start together with 6,000 payouts/s each, in calls of 20, for 12 s. The fourteen servers share one core, and the round trip is 30 ms.
At `a98db21f`, on an idle machine with AVX2, the highest p99 of the accepted calls was 1,974, 1,860 and 2,159 ms. The promise is under 2 s.
The same change raised the accepted p99 of larger overloads from 1.0 to 1.2 s to 1.2 to 1.55 s.

On an idle machine of 32 cores with AVX2, with four such clusters side by side, 6 of 24 runs exceeded 2 s. The range was 1,509 to 2,635 ms, at 2,200 to 3,900 receipts a second.

**Where the slow calls are.** The report's series cannot say, because every second has refusals. So the clients of those 24 runs logged each admission and each answer, which were matched in order. The latencies below are therefore approximate.

| Calls | Highest latency of a run, s | Runs in which they were the slowest |
|---|---|--:|
| The 2,000 to 3,100 requests of the first 250 ms | 0.7 to 2.2 | 5 |
| Those that waited for admission for 0.3 to 0.8 s, in 13 runs | 1.3 to 2.0 | 4 |
| All others | 1.5 to 2.6 | 15 |

**Causes.** The first guess was the slow start's `initialRate` × `minStallTime`, which is 9,300 credits. That was wrong: the wait for processors ends slow start early, and little more than `minWindow` enters.

- On the slowest hosts `minWindow` alone takes about 2 s in the first round. Packet loss [needs that floor](../credit-rule.md#the-sweep).
- A party reports saturation only after `toleratedCommitTime` and `saturationDelay`. A client takes the calls that queued until then for the backlog of a stall, and admits the oldest first.
- In the steady overload the grants vary between the floor of 624 and about 1,100 for each client, and the latency peaks in any second. The likely reason is that the estimate of a commit's queueing is too low at times, so the base latency rises.

**Tried.** Each variant alternated with the unchanged rule, in 12 runs each. Neither has a clear margin, so neither was adopted.

| Variant | Highest accepted p99, ms | The unchanged rule, ms | Remark |
|---|---|---|---|
| Before its first delivery, a client is saturated as soon as the estimated queueing ends its slow start. | 1,602 to 1,994 | 1,787 to 2,635; five over 2 s | It passes the model. Calls still waited for up to 740 ms, and the steady peaks remained. |
| The lasting commit time does not rise while the queueing delay exceeds `targetDelay`. | 1,494 to 1,994 | 1,509 to 2,096; one over 2 s | The median did not fall. It fails three tests of the model and one of the window. |

**The steady peaks.** A trace of one party showed their cause, and it was not the commit time. A starved party commits and reads in bursts. One sample then put its throughput at 10,300 credits a second instead of 2,800, and the grants stayed
too large for seconds. The gap that the wait for processors adds, up to 450 ms, also counted as base latency, and the floor alone was a second of work.

These are the highest p99 of each run with AVX2, on a busy machine. The unchanged rule had 1,879 to 2,362 ms in four runs.

| Variant | Runs | Highest accepted p99, ms |
|---|--:|---|
| a floor of 1,500 while the party waits for processors | 6 | 1,823 to 2,969 |
| that, and BBR's bound of a sample by the time in which its work was sent | 6 | 1,684 to 2,270; it fails the model's test of an outage |
| those two, and the processors' gap is no base latency | 6 | 1,353 to 2,181 |
| that floor and that gap, and the rate is the mean of the samples | 6 | 1,436 to 1,602 |
| the same without the change of the gap, but with a least duration of a sample | 6 | 1,524 to 2,247 |

**A wrong fix.** The fourth variant, with a moderate wait exempt, had 1,326 to 1,879 ms in 12 runs. But a host that is paused for half of the time waits for processors too. At 2,000/s on such hosts it refused 6,339 calls in one of two runs, and the
other had a p99 of 5.2 s. The unchanged rule refused none, at 2.8 s. The party cannot tell the two cases apart, and the client can.

**A partial fix.** A client states that its demand is *excessive* if the calls that wait for capacity in about a second exceed four grants. Only for such a client does a party that waits for processors apply the three changes.
The lower floor also holds in a client's first round. On the paused hosts, four runs had no refusal and a p99 of 2.5 to 2.9 s, against 2.4 to 3.6 s.

On the busy machine, the first 12 runs had 1,213 to 1,974 ms, and I took the bug for fixed. Two alternating series on an idle machine with AVX2, with six clusters side by side, showed that it is only rarer.

| Series | Variant | Highest accepted p99 of 24 runs, ms | Runs over 2 s |
|---|---|---|--:|
| first | before the fix | 1,571 to 2,635 | 7 |
| first | the fix, in `c44d5e7b` | 1,353 to 2,034 | 1 |
| second | the fix, without that commit's [change of slow start](../one-slow-disk-of-five.md) | 1,450 to 2,609 | 4 |
| second | that, and a starved party is saturated once a client's first round demands three floors | 1,213 to 2,225 | 1, and the others at most 1,787 |

The last variant passes the model and is the most promising. It was not adopted, because it also acts on the cold start of a large cluster, where it was not measured.

**What remains.** The work that enters before a party notices any wait, 2,200 to 3,300 credits, meets cold caches and empty nonce pools. When compilers and other tests shared the cluster's core, 8 of 26 runs had 2.0 to 2.5 s, mostly from that first round. Beside a whole test suite, five of seven runs exceeded 2 s, and all seven of the earlier rule.

**Tests.** `TestOverloadThatEntersBeforeAnyWaitKeepsPromisedLatency` shows the first round in the model. `TestOverloadOfOneCoreKeepsPromisedLatencyFromItsOnset`, whose party waits from the start, had a p99 of 2.36 s and now passes. `TestOnlyAnExcessiveDemandAtAStarvedPartyLowersTheGrant` and `TestPausedHostsCauseNoRefusalOfASmallLoad` keep the fix from other loads.

**The wait for processors faded.** The model's 4.7 s had another cause than the first round. While that round used all credits, no envelope arrived, so the measured wait for processors decayed to 0, and slow start granted 2,600 credits again.
The measurement now keeps its value for 2 s without samples. The model's p99 fell to 2.58 s, which is the first round alone. Real processes showed no gain: 1,602 to 1,994 ms in four runs, against 1,450 to 1,936.

**A smaller first window.** A trace of that test showed 3,000 requests that enter in the first 125 ms. Until then the party has seen nothing that a healthy one does not see. No variant reached 2 s in the model.

| Variant | The model's p99, ms | p99 of the first second of one client at 12,000/s, ms | Other tests of the model that fail |
|---|--:|--:|--:|
| unchanged | 2,580 | 170 | 0 |
| a window of 300 credits and twice the delivered cost | 3,070 | 310 | 19 |
| the same from 1,500 | 2,800 | 180 | 12 |
| the same from 2,000 | 2,680 | 170 | 12 |
| 1,500 credits for the first 200 ms only | 2,160 | 180 | 5 |

In the last variant no envelope arrives while the window is full, so the party still has no measurement when slow start opens it. Distant clients lose a round trip.

The [refusal of late calls](../deadline-refusal.md) changes nothing here. Four runs on real processes with AVX-512 and a busy machine had 1,524 to 1,974 ms with it, and 1,524 to 1,916 without.

**Many clients.** With 64 clients the overload stays slow after its onset: 3.6 to 6.1 s in eight runs on a very busy machine, and 3.5 to 5.7 s in the model. A share is then about one envelope's cost.
Each client may exceed it by an envelope and a call, and the reserve of its class ignores the envelopes, so about 3 s of work are in flight. `TestOverloadOfOneCoreByManyClientsKeepsPromisedLatency` shows it.

| Variant | The model's p99, s | Other tests of the model that fail |
|---|---|--:|
| The reserve counts the envelopes. | 2.3 to 4.9 | 3 |
| Only at saturated parties. | 2.7 to 5.7 | 1 |
| Only in a grant of at most five envelopes, too. | 2.7 to 5.7 | 0 |

None reaches 2 s, and each answers up to 15% fewer payouts, so none was adopted. A bound needs grants of less than one envelope, so that the clients take turns.
