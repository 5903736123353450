# Accepted calls take over 2 s when clients overload a cluster on one core

Status: open. Rank 2.

**Found by** a model that repeated the overload of one core after the [change of the credit rule](../credit-rule.md).

**How it shows.** Four clients start together with 6,000 payouts/s each, in calls of 20, for 12 s. The fourteen servers share one core, and the round trip is 30 ms.
At `a98db21f`, on an idle machine with AVX2, the highest p99 of the accepted calls was 1,974, 1,860 and 2,159 ms. The promise is under 2 s.
The same change raised the accepted p99 of larger overloads from 1.0 to 1.2 s to 1.2 to 1.55 s.

**Test.** `TestOverloadOfOneCoreKeepsPromisedLatencyFromItsOnset`, in the queue model.
