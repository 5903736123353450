# A damaged filter file stopped the replica

Status: fixed. Rank 1.

**Found by** CI, where `TestIndexIsCompleteAfterCorruptionCrashesAndSnapshots` failed now and then: seeds 7 and 14 failed 7 of 200 runs on a busy machine. A model that tested
the store then showed it on real processes, with one flipped bit in a filter file and delayed renames.

**Symptom.** The replica logged `repaired damaged data` and stayed `ready`. At the next payout it exited with 3, because a filter file was missing.

**Cause.** Two goroutines changed a filter's file. `maintainFilters` and the scrubber both found the damage, and the scrubber unlinked the new file between its rename and
its read. The failed read stopped the index. A second defect hid that: the error wrapped `ErrCorrupt`, so the store took it for damage, and `Repair` returned nil for a stopped index.

**Fix.** The scrubber only marks the filter. `maintainFilters` alone writes the file again, reads it back and clears the mark. `Repair` waits for that, so "repaired" is true when it is logged.
A stopped index reports `ErrStopped`, which always stops the store, and `Repair` returns it.

**Options.** A mutex around both steps also ended the failures, but made the scrubber wait for a build and left the second defect. Only dropping the filter from memory, without a mark,
would keep a file whose checksums hold but which rejects a pair.

**Cost.** None.

**Tests.** `TestFilterDiscardedDuringItsRebuildDoesNotStopIndex` forces the interleaving from a hook in the directory's sync. `TestStoppedIndexStopsStore` covers the second defect.
