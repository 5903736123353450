# A deleted log segment stopped a replica that applied a large proposal

Status: fixed. Rank 2.

**Found by** a model that tested the store's fixes on real processes.

**How it showed.** A segment was deleted under a paused replica, while 300 keys were proposed. On resuming, it exited with 3.

**Cause.** During a catch-up, a block's root can need a chunk that is too large for the cache. Unlike a lookup, that read did not wait for the repair.

**Fix.** It waits in the same way.

**Cost.** None.

**Test.** `TestRootOfAnEarlierSizeWaitsForRepair` in `internal/replica/storage` fails without the wait.
