# A start that skipped an unreadable snapshot erased the range of missing blocks

Status: fixed. Rank 2. A regression of [keeping unreadable snapshots](storage-read-error-deletes-snapshot.md).

**Found by** a model that tested that fix with injected read errors.

**How it showed.** The peers had archived a segment. A party that had rejoined by a snapshot sync had 65,535 missing blocks, and was complete. At one start the read of its only snapshot failed with EIO, and it installed a peer's.
It then counted no missing block and 64 damaged ranges, and stayed incomplete after a restart. `store archive` asked for `--skip-damaged`. No data was lost.

**Cause.** A start cut the missing range at the snapshot that it had opened, and saved the result. That was right while an unreadable snapshot was deleted. Now `InstallSnapshot`, or the next start, read the kept file again,
and took the blocks below it for stored. `AssignOwner`, and the recovery from a corrupt `progress` or `damaged` file, used the same height.

**Fix.** All of them use the height of the highest snapshot that is intact or unreadable. So the range can end above the store's height, and the backfill waits until the replay has reached it.

**Cost.** During that replay the party counts the range as missing and warns that it cannot fetch old blocks yet. The backfill resumes up to 30 s after it.

**Test.** `TestMissingBlocksSurviveUnreadableSnapshot` and `TestReplayClearsMissingBlocksOfUnreadableSnapshot` in `internal/replica/storage` failed without the fix.
