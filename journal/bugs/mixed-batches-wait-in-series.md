# A mixed batch of `/v1/payouts` waits for several rounds in a row

Status: fixed. Rank 2.

**Found by** a model that checked a record of real processes against the promises.

**How it showed.** With de5420b3, changing paused pairs and a round trip of 80 ms, the worst window was 2.6 to 2.9 s in three of three runs. Without mixed batches it was 0.94 s.

**Cause.** The gateway answers a call once all its [rounds](../gateway-rounds.md) have ended. A batch with a conflict and a replacement takes four in a row. Since de5420b3, a conflict also costs a lookup, and we did not repeat the runs above.

**Fix.** The first round also makes every lookup that a later step may need, the second resolves conflicts while it sends, and approval services are asked in advance about payouts that others wait for.
[The design](../gateway-rounds.md#two-rounds) has the measurements, and says why the checks are as strict as before. [Two slow rounds](two-slow-rounds-in-series.md) can still exceed 2 s.

**Tests.** `TestMixedBatchKeepsPromisedLatency` runs eight kinds of batch in virtual time, with 0.9 s for each round. `TestApprovalsAddNoRoundToAMixedBatch` counts the rounds beside a service.
`TestReplacementIsCheckedAgainstAFirstPayoutThatIsLoggedDuringTheCall` guards against an outdated lookup.
