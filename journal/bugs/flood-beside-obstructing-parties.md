# A flood beside two obstructing parties missed the promised latency

Status: fixed. Rank 2.

**Found by** the model that added clients that ignore their grants to the liveness simulation.

**How it showed.** Forty such clients send three mempools' worth of envelopes at once, and two parties obstruct the other five. In 25 of 400 schedules, an envelope of a quiet submitter took over 2 s.
The blocks kept coming. We have not tried this case on real processes.

**Cause.** It was not the faulty leaders' terms. In the slowest schedules, one honest party waited 3 s for a single envelope, and each vote or cosignature needed that party. It had asked a faulty peer while all its windows were full,
so the query's timeout allowed for 3 MB on a slow link. That timeout was shortened only for a peer that had answered nothing since the query. The faulty peer avoided that by answering or denying other queries.
The terms that ended meanwhile were a consequence.

**Fix.** A peer answers in order, so its oldest query now expires one grace period after it has supplied a later envelope. And its silence counts from its last answer, not from the query.

| Rules | Schedules of 400 over 2 s | Median of their slowest envelopes, ms | 90th percentile, ms |
|---|--:|--:|--:|
| before | 25 | 382 | 1,514 |
| a skipped query expires | 8 | 292 | 1,175 |
| and the silence counts from the last answer | 7 | 265 | 920 |

The last seven all have a pipeline of one or two blocks and a round trip of about 90 ms, which cannot carry the flood in time. Three of them exceed 4 s, against one before. The simulation draws such depths to reach rare states, and the product's is always 16.
With that depth, the slowest envelope of 599 schedules took 1.49 s. One more, seed 516, ended at the simulation's limit of queued events: two of a faulty party's scans were over their budgets and woke each other every few microseconds, and the simulation keeps a timer for each wake.

A timeout for each answer, from the one before, would also bound a peer that trickles its answers in order. It was not built, because it would expire honest queries on a congested link.

**Test.** `TestPeerThatAnswersOnlySomeQueriesDelaysNoBlock` has one case for each rule, which fails without it. `TestFloodBesideObstructingPartiesKeepsPromisedLatency` requires the promise with the product's pipeline.
