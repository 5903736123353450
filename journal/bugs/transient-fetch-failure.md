# One failed fetch made a party `complete` for the rest of its backfill

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the store, as a lead.

**How it showed.** In a unit test, a store with a recorded `PeerArchivedHeight` was complete while a peer was still supplying the blocks below it.

**Cause.** Any failed fetch recorded that height, and nothing lowered it. The fetch continued, unless `store archive` passed over the blocks meanwhile.

**Fix.** A fetched range below that height clears it. The next failure asks the peers again. Between a failure and the next fetched range the party is still complete; three peers have then reported the blocks as archived.

**Cost.** None.

**Test.** `TestFetchAfterTransientFailureEndsCompleteness`.

**Related leads.**

- A wrong `archived` file can be undone, by deleting `progress` with it (`TestWrongArchivedHeightCanBeUndone`). The manual now says so. A [later fix](wrong-archived-height.md) detects such a file.
- A damaged block that all peers have archived holds back `complete` by design, until its segment is copied from an archive or `--skip-damaged` passes over it.
- A foreign `votes.log` stops the start. The runbook's remedy did not say to remove it. The new remedy worked on real processes, for another cluster's file and for another party's.
- By the design, an old copy that overwrites `votes.log` in place is recognized only if a start or a switch lies between. The restore procedure deletes the file for that reason.
  Under a running replica, the next vote exposes the overwrite: on real processes the next start found the file corrupt, or a copy if it was from an earlier start.
- A power loss during `store archive` was not reproduced as a loss: `TestArchiveSurvivesPowerLoss` cuts the power at each fsync.
