# Nearly idle clients made a busy one refuse payouts that the cluster could sign

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** At a round trip of 80 ms, 20 clients made four calls a second each. Another then started 6,000 payouts/s, and refused over half of them in the first second as `overloaded`.

**Cause.** The [window](../admission-window.md) starts at an equal share of the assumed capacity for each client with an open request. It grows once for each latency, and the admission took that for an overload.

**Fix.** Once writes have waited for two round trips and a ping interval, the reports include every client that started together with this one. It then takes what the others leave, unless the cluster was recently saturated.

The tester's rates saturated our four cores. With 3,000/s at 120 ms, its script had 509 and 669 of 1,000 calls refused before the fix, and none in two runs with it.

**Cost.** The first calls of a load still wait that long. In the model with delayed reports, 2, 4 and 30 clients that start an overload together had the same goodput and p99 as before.

**Test.** `TestQuietClientsCauseNoRefusalAtTheStartOfALoad` and `TestShareOfQuietClientsIsClaimedOnlyAfterANewReport` in `internal/sdk` failed before the fix.
