# A chain segment of another history was never repaired

Status: fixed. Rank 2.

**Found by** the model that fixed [foreign index files](storage-index-foreign-run.md), when it looked for the same mistake elsewhere. A unit test confirmed it.

**Symptom.** Blocks of another cluster stayed in the store for ever. Their messages were lost at that party, which counted as complete, and `store archive` would have archived them. Clients were safe, because they check each message against its
commitment, and `store check` reported the broken link.

**Cause.** The scrubber checked only the checksum of a block, which depends on its height and not on the cluster.

**Fix.** The scrubber also checks that each block is its child's parent. The repair fetches from the highest broken link downwards, one range after another. `store archive` stops if the segment's last block is not the parent of the next.

**Options.** A cluster ID in the checksums needs a new format, and misses another history of the same cluster.

**Cost.** One hash for each scrubbed block. At the lower end of the foreign blocks, the replica asks its peers for a block that does not exist until the repair from above arrives, and logs their answers as invalid meanwhile.

**Tests.** `TestMismatchedBlocksAreReplaced`, `TestArchiveStopsAtForeignSegment`. Two older tests of archiving now link their blocks.

**Later.** `store archive` and its tests were removed when [the replica took over archiving](../archive.md). `TestCorruptOrMismatchedLocalDataIsNotArchived` covers this case there.
