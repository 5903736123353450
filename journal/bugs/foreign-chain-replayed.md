# A replica replayed the chain of another cluster

Status: fixed. Rank 2.

**Found by** a model that tested the operator's tools, once, as a lead.

**How it showed.** A replica got another cluster's data directory, and its operator deleted the snapshots that the error named. It replayed the foreign blocks, reported that it had caught up, and stopped as diverged only when its cluster reached their height.

**Cause.** Without a snapshot, nothing tied the stored blocks to the cluster.

**Fix.** `progress` now [names the cluster](wrong-archived-height.md). If that is another one and the store has no snapshot of its own, the replica refuses to start.

**Left.** A store whose `progress` is lost, or is of the released version, names no cluster.

**Cost.** None.

**Test.** `TestChainOfAnotherClusterIsNotReplayed` in `internal/replica/storage`.
