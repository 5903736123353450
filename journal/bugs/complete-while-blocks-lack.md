# A party that lacks a whole segment is `complete`

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** An old segment was deleted from each stopped replica in turn, each time after `Planned work may start.` Each was complete a second after its start, and in the end nobody had the segment. A restart also forgets reported damage.

**Cause.** The set of damaged ranges is only in memory, and a start does not list the segments.

**Fix.** An inventory reads the slots of each retained segment and checks its link to the next, after a start and whenever the file changes. Each status examines the chain's directory first, so a removal
under a running replica shows at once. The new file `store/damaged` keeps the damaged ranges.

**Options.** Listing the files misses a truncated segment, and one whose repair was interrupted. Waiting for a pass of the scrubber takes days.

**Left.** The log and truncations followed [later](complete-without-log-segment.md). Damage is saved in the background, so a kill before that fsync forgets it until it is read again.

**Cost.** After a start, `complete` waits for a read of 768 KiB for each retained segment, at 40 segments a second. A status reads at most four.

**Tests.** `TestStoreWithoutOldSegmentIsNotComplete`, `TestRemovalUnderRunningStoreEndsCompleteness`, `TestTruncationUnderRunningStoreEndsCompleteness`, `TestRestartKeepsKnownCorruption`,
`TestRestartResumesRepairOfIndex`, `TestSegmentsThatPeersArchivedNeedNoInventory`.
