# A submitter that overstated its round trip took the others' capacity

Status: fixed. Rank 2.

**Found by** the model that [reviewed the speed work](../review-speed-work.md#credits). All figures are from the queue model.

**How it showed.** At a capacity of 20,000/s, a submitter offered 60,000/s and stated a round trip of 1 s. An honest client that offered 8,000/s got 1,938 answers a second, or 2,061 beside 32 such connections. The p99 was 1.53 and 1.74 s.

**Cause.** A party took the round trip on trust. It granted the client a second of its throughput for it, and subtracted that second from the client's queueing delay. So that client alone never counted as saturated.

**Fix.** No round trip counts for more than the least one that a saturated client states. The honest client now gets 7,992 and 8,056 answers a second, with a p99 of 0.53 and 0.84 s.
With commits of 1 s it gets about 7,000 instead of 2,000. Clients with equal round trips are not affected.

A round trip that the party measures itself was not built. A client can lengthen any such measurement by delaying its pings or its first releases.

**Cost.** Beside a saturated client that is nearer, or says so, a distant client's additional round trip counts as queueing. One that states 1 ms and keeps its submissions open causes no refusal at a round trip of 250 ms.
At 400 ms it [slows an honest client](distant-client-beside-saturated-one.md), which it could not do before. The earlier weakness applied at every distance.

**Test.** `TestSubmitterGainsNothingFromAnOverstatedRoundTrip`, and `TestSaturatedClientWithAnUnderstatedRoundTripCausesNoRefusal` for the cost.
