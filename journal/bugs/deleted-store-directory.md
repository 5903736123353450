# A deleted directory of the store stopped the replica

Status: fixed. Rank 2.

**Found by** a model that tested the core and read the store's code. A unit test confirmed it.

**Symptom.** After `store/snapshots` or `store/ids` was deleted under a running replica, the repair or the next snapshot failed to create its file, and the replica exited with 3.

**Cause.** Only a start created those directories.

**Fix.** Writing a snapshot, a run, a filter or a repaired manifest creates its directory first. A write that is in progress during the deletion still fails, and stops the replica like any failed write.

**Cost.** One `stat` for each such file.

**Test.** `TestDirectoriesDeletedUnderRunningStoreAreRestored`.
