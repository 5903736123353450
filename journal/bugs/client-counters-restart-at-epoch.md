# A client's coordinator counters restarted at each epoch

Status: fixed. Rank 2.

**Found by** a model that tested changes of membership on real processes.

**How it showed.** After a move, all `custody_coordinator_*_total` of a gateway were 0, including its record of invalid shares. `custody bench` printed negative costs.

**Cause.** The SDK has a new coordinator for each epoch, and each created its own counters.

**Fix.** A coordinator of the SDK continues the counters and histograms of its predecessor. A replica's counters still restart, as documented.

**Cost.** A party's count of faults now includes those of an earlier holder of its seat.

**Test.** `TestCountersContinueFromThePredecessor` in `internal/coordinator` failed before the fix.
