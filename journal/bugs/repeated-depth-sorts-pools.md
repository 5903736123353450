# A repeated pool depth made the signer sort all pools

Status: fixed. Rank 3.

**Found by** a model that read the code.

**How it showed.** With 256 pools, each repeated depth updated all 256. A coordinator repeats its depth whenever it lacks nonces, which is most often when there are many pools.

**Cause.** `setPool` divided the whole budget again, although a repeated depth changes no demand.

**Fix.** A pool keeps its part of the budget, so a repeated depth updates only that pool and the one whose reservation it displaces.

**Cost.** None. A new or changed depth still divides the budget, at the rate that the relay allows each submitter. A worker's search for its next task still visits every pool.

**Test.** `TestRepeatedDepthUpdatesAtMostTwoPools` in `internal/signer` failed before the fix. It also compares each result with a new division.
