# A cold start on slow links had a slower first second than the release

Status: fixed. Rank 2.

**Found by** the model that [measured the batch sizes](../client-batch-sizes.md), and confirmed on [separate machines](../four-cores.md#a-cold-start-at-100-mbits). It is a regression against `9c60989`.

**How it shows.** One client begins to send 30,000 payouts/s to an idle cluster with links of 100 Mbit/s. In three runs the first second had a p99 of 439 to 1,823 ms, against 259 to 320 ms with `9c60989`. No request was missed.

**Cause.** This was found in the SDK's queue model, and was not traced on real processes. The suspected first grant of 2,048 credits (`initialCost`) is not sufficient: with punctual pings the first second has a p99 of 220 ms.
It takes late pings as well. A party multiplies the link delay that the client states by four, adds its wait for processors, and takes a sum above 150 ms for an overload. Until it has measured about 10,000 credits a second,
it then leaves slow start and divides the first grant by up to four (`Client.computeLimit`), although its commits are quick. A link delay above 37.5 ms is enough.

The model has no links, so **the link delay is an assumed input**, stated for the first 300 ms. The real runs did not record it. Their parties had up to 37% steal time, so the wait for processors may have had the same effect.
The model also recovers after the first second, and does not explain the run whose latency stayed near 1 s.

**Experiments.** Each is a temporary change in `internal/network/credit`. The figures are the first second's p99 in ms, at an assumed capacity of 37,500/s. The last column counts the other tests of that package and of `internal/sdk`.

| Change | No link delay | 30 ms | 50 ms | 150 ms | Tests that then fail |
|---|--:|--:|--:|--:|--:|
| none | 220 | 230 | **450** | **570** | 0 |
| `initialCost` of 7,200, the release's first window | 190 | 190 | 180 | **430** | 11 |
| slow start continues while the client is saturated | 220 | 230 | **450** | **510** | 1 |
| `isCommitQueued` always requires a measured wait | 220 | 230 | 270 | 310 | 1 |
| `maxOverloadFactor` of 1, so the first grant is never divided | 220 | 230 | 300 | 300 | 0 |

A larger first grant hides the bug, but raises the p99 of a very small overloaded cluster to 3.8 s. The last two changes are candidates for a fix. Both remove a protection of small parties, and the model has no wait for processors,
so they need runs on real processes that share one core. The next step is to record the link delay and the grants in a real cold start.

**Fix.** The [window's new rule](../credit-rule.md) never divides the first grant, and late pings alone are no saturation. They only end slow start, after which the window still triples in each round.

The model's first second now stays under 350 ms at link delays of 50 and 150 ms. On one machine it took 298 and 339 ms, but the earlier code was as quick there. The only runs on separate machines had starved hosts, and confirm nothing.

**Cost.** An overload of a very slow link has a higher latency, which that page measures.

**Test.** `TestColdStartWithDelayedPingsKeepsLatency`.
