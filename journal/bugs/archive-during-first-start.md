# A replica's first start discarded the progress of a running `store archive`

Status: fixed. Rank 2.

**Found by** a model that tested [the owner of the archived height](wrong-archived-height.md), which caused it.

**How it showed.** The new `store archive` ran on a store of the released version, and the replica started after the first segment. It then took the later archived segments for damage.

**Cause.** The command kept writing its height without an owner, after the replica had assigned one.

**Fix.** After each write the command looks for a new owner, and then writes again. The replica reads the height once more after it has saved the owner, so one of the two sees the other's write.

**Cost.** One more write of `progress` at a first start.

**Test.** `TestArchivingSurvivesFirstStartOfReplica` in `internal/replica/storage`.

**Later.** `store archive` and its tests were removed when [the replica took over archiving](../archive.md).
No command archives beside a replica any more, so the case has no test.
