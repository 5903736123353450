# A party that lacks a whole segment is `complete`

Status: open. Rank 1.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** An old segment was deleted from each stopped replica in turn, each time after `Planned work may start.` Each was complete a second after its start, and in the end nobody had the segment. A restart also forgets reported damage.

**Cause.** The set of damaged ranges is only in memory, and a start does not list the segments.

**Left to try.** Mark the ranges of absent retained segments at each start, and save the damaged ranges. No fix has been tried yet.

**Test.** `TestStoreWithoutOldSegmentIsNotComplete` is expected to fail.
