# A power loss after a snapshot sync destroyed attachments

Status: fixed. Rank 2.

**Found by** a model that tested the core with power losses.

**How it showed.** A wiped replica applied a few blocks, installed a snapshot and rejoined. After a power loss its attachments were gone, and it reported damage on a healthy disk. It fetched them again.

**Cause.** The sync found those records in the page cache, so it did not write them, and a table syncs only its own writes. A resumed repair and the backfill accepted unsynced records in the same way.

**Fix.** All three sync the existing segments of the range that they verify.

**Cost.** A few syncs of clean files for each repaired or fetched range, and one for each existing segment when the index is behind at a start.

**Test.** `TestSnapshotSyncMakesExistingRecordsDurable` in `internal/replica/storage`.
