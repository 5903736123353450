# A forged history that a start found made systemd restart the replica for ever

Status: fixed. Rank 2.

**Found by** a model that tested the core, by reading. A unit test confirms it.

**How it showed.** With a vote log whose finalization does not extend the stored block, the replica panicked with exit code 2, and wrote no `diverged`.

**Cause.** The consensus core panics on contradictory certificates. The host turned that into an error in its event loop, but the core also applies its rules when it is created.
One of the three panics, for a view that is both nullified and finalized, was not turned into an error at all.

**Fix.** Creating the host recovers in the same way, and all three panics carry the same error. The replica writes `diverged` and exits with 3.

**Cost.** None.

**Test.** `TestVoteLogThatContradictsTheStoreIsAForgedHistory` in `internal/replica/ordering`.
