# A file of another ID index hid all its IDs

Status: fixed. Rank 1.

**Found by** a model that tested the store, by restoring one file of `store/ids` from a backup of an index that had since been built again.

**Symptom.** The replica reported a repaired filter, answered 404 for a logged ID, logged its retry a second time and diverged.

**Cause.** Each index has its own fingerprint key, but all number their runs from 0, and a run's checksums depended only on that number. The filter's checksum did depend on the key.
It failed, and the filter was built again from the wrong run, which removed the evidence.

**Fix.** Run version 3 seeds the header's and the pages' checksums with a salt, which manifest version 4 records. It is a hash of the key, the run's number, its range and its size, so a run of the
same key from a restored and abandoned history fails too. Runs of version 2 stay as they are. For those, each start looks up the last 256 requests of each range, and clears the index if one is missing. The scrubber
also compares the manifest with what the process last wrote.

**Options.** A random first run number protects only indexes that are created later. Sampling alone needs no new format, but misses a file that is overwritten while the replica runs. Rewriting
all runs at the upgrade would take hours on a long log. Treating a filter's checksum failure as damage of the run would miss a foreign run beside the right filter.

**Cost.** Two format versions, so the previous release cannot open the index again; deleting `store/ids` lets it. A start reads 256 entries for each range of version 2.
A run of version 2 that is overwritten in place, by a foreign one while the replica runs, is found only at the next start.

**Tests.** `TestOpenDiscardsRunOfAnotherIndex`, `TestFilesChangedUnderOpenIndexAreRepaired`, and on a store that 97c0637 wrote, `TestMismatchedFileInReleasedIndexHidesNoRequestID` and `TestReleasedStoreOpensWhole`.
