# A party could make a client scan its open sessions at any rate

Status: fixed. Rank 2.

**Found by** a model that listed the bounds on peers and clients.

**How it showed.** Each `closed_pool` notice of a few bytes made the coordinator sort and scan its open sessions under its mutex. In a test, 2,000 notices caused 2,000 scans at once.

**Cause.** Only the discarded commitments had a price. A pool that was unknown or empty had none.

**Fix.** A notice for a pool that is not open is ignored. Each open pool that ends costs its party at least 20 ms of the existing budget, which delays its next pool. That allows 50 scans a second, after a burst of 400.

**Cost.** None was measured. An honest party ends a pool only at an eviction or with a signer's connection.

**Test.** `TestNoticesOfClosedPoolsCauseFewScans`.
