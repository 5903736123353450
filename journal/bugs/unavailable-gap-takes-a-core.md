# The repair of segments that all peers had archived took a whole core

Status: fixed. Rank 2.

**Found by** a model that tested the store's fixes.

**How it showed.** Six peers archived six segments, which we then deleted at the seventh party. After 65 s we deleted a segment that the peers still held, and finally copied the six back. The builds alternated.

| Build | Cores, from 45 to 65 s | Repair of the seventh segment, s | Complete after the copy, s |
|---|---|---|---|
| before | 1.09, 1.09, 1.09 | 13.4, 9.6, 15.1 | 1.4, 1.3, 5.9 |
| after | 0.01, 0.02 | 9.9, 10.8 | 17.5, 17.0 |

We had suspected that the gap would stop the other repair, since only one runs in the chain. It only delayed it.

**Cause.** Each attempt for each of the gap's 384 ranges searched the whole gap above it for an intact block, so a round took quadratic time.
The backfill made the same search, and wrote above its own blocks. Both noted the range of their unsynced writes in one variable, so one could erase the other's note before a power loss. That was found by reading, and not reproduced.

**Fix.** A repair writes only in its own range, and the backfill only missing blocks. If the block above is damaged, they schedule its range. A range is not attempted while it waits for that block, so only the highest range of a gap is retried.
The variable is gone. This reverses a choice of [an earlier fix](power-loss-during-gap-repair.md): the scrubber lists all ranges of a gap anyway.

**Cost.** `store/damaged` has 9 bytes, and the log two lines, for each 1,024 blocks of a gap. Segments that are copied back count only at the next retry of the highest range, whose backoff reaches 30 s.

**Test.** `TestOnlyHighestRangeOfUnavailableGapIsRetried` and `TestBackfillLeavesCorruptBlocksToTheRepair` in `internal/replica/storage` failed before the fix. `TestUnavailableBlockAboveGapDoesNotStopItsRepair` covers the new wait.
