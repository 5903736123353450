# A restart ended the repair of another cluster's segment

Status: fixed. Rank 2.

**Found by** a model that tested the store on real processes.

**How it showed.** A segment of the chain was replaced by another cluster's, and the replica was restarted or killed while it fetched the right blocks. It became `complete` with the rest of the foreign ones, until the scrubber reached them.

**Cause.** The repair descends by ranges of 1,024 blocks, and each range schedules the next. After a restart the saved range was already replaced, so it scheduled nothing. The list was also saved in the background, and could lack the range. The inventory checks only the links between segments, which the first range had restored.

**Fix.** The list is saved before a foreign block is overwritten, and each repaired range checks the link below it.

**Cost.** One fsync for each foreign range, and two reads for each repaired one.

**Test.** `TestRestartResumesReplacementOfMismatchedBlocks` in `internal/replica/storage` failed before the fix.
