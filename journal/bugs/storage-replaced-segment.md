# A replica wrote to a segment that had been replaced

Status: fixed. Rank 1.

**Found by** a model that tested the store, by renaming an older copy over the open segment of the log.

**Symptom.** The replica applied no further block, stayed `ready`, and logged `repaired damaged data` several times a second. For the chain, the same code would cosign blocks that a restart loses.

**Cause.** A table writes through a cached descriptor and reads by path. `Repair` dropped that descriptor only for a missing file or a bad header, so it found the records "stored already" in the unlinked file.
Nothing read a repaired range back.

**Fix.** `Sync` and `Repair` compare each segment that they write with its path. If they differ, they copy the records from the descriptor to the path, so `Sync` keeps its promise and needs no peer. Every repair ends
with a read of its range, and only then is it logged and counted.

**Options.** Stopping the replica in `Sync` is simpler, but throws away the only descriptor that has the newest blocks. Only reopening the path would let `Sync` succeed for blocks that the new file lacks.

**A wrong first version** relinked every open segment, also an idle one. `TestLongHistory` then failed once: a party that had lost its disk never reported the archived blocks as unavailable. That party's log was not kept. The likely
cause is that a peer had repaired a segment, archived it before the next sync had closed it, and written it back; a unit test showed that this could happen.

**Cost.** Two `stat` calls for each written segment and sync. `TestFailedSyncIsNotRetried` had made a sync fail by moving the directory, which is now repaired, so it injects the error instead.

**Tests.** `TestRecordsSurviveReplacementOfOpenSegment`, `TestSyncedSegmentStaysRemoved`, `TestRepairCountsOnlyAfterReadBack`.
