# recover --force failed during a snapshot sync

Status: fixed. Rank 2.

**Found by** a model that read the code. A unit test confirmed it.

**Symptom.** The command failed with `stored data is corrupt` if the replica had been stopped before it had fetched the entries of its snapshot.

**Cause.** It opened the whole store only to get its lock, and an incomplete store opens only with peers.

**Fix.** It takes the lock alone. No other option was considered, and it costs nothing.

**Test.** `TestForceRecoveryNeedsOnlyTheLockOfTheStore`.
