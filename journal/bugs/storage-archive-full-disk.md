# store archive could not free a full disk

Status: fixed. Rank 2.

**Found by** a model that tested the store, on an ext4 disk that the replica had filled.

**Symptom.** The runbook's remedy copied a segment, failed to write `archived.tmp`, and deleted nothing.

**Cause.** The archived height was raised, through a temporary file, before the segment was deleted.

**Fix.** If that write fails for lack of space, the segment, whose copy has been read back, is deleted first. After a crash in between, the next run finds the blocks in the archive. It trusts them only if the archive holds the parent
of a stored block, and so is of this cluster. A replica that starts in between fetches them again.

**Options.** A reserve file or a preallocated `archived` does not exist in a store that the previous release has filled, and does not help on a file system that copies on write.

**Cost.** None.

**Test.** `TestArchiveFreesFullDisk`.

**Later.** `store archive` and its tests were removed when [the replica took over archiving](../archive.md). The replica does not run on a full disk, so the bug returned.
`store free-space` now takes the archiver's steps offline: it opens only the chain, stages each object in `$TMPDIR`, and deletes before it writes. It ascends, so the first upload already frees space. A reserve file
would not help: the archiver uploads the chain from the top, and deletes nothing until it has reached the bottom. The tests are `TestFreeSpaceOnFullDisk` and `TestFreeSpaceDeletesOnlyVerifiedExpiredBlocks`.
