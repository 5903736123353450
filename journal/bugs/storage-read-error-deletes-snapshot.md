# A transient read error at a start deleted intact snapshots and spool segments

Status: fixed. Rank 1.

**Found by** a model that tested storage with injected read errors.

**How it showed.** One party fetched the snapshot again. With all seven, and without the old blocks, the cluster lost its state for good. We killed the replicas of a development cluster after 36,000 requests,
cleared the slots of the blocks below the only snapshot and removed the spools, as archiving and expiry would, and ran the replicas for 15 s while reads of the snapshots failed with EIO.
After the error had ended and all were restarted, no party had a snapshot, and nothing was signed or served in 40 s.

**Cause.** EIO counts as damage, and a start deleted each damaged snapshot. Such a file may be intact, and once blocks are archived no replay can restore its state.

The spool had the same mistake, by reading and in a unit test. After a total outage its segments can hold the only copies of a finalized block's envelopes. An unreadable vote log is renamed, not deleted.

**Fix.** A start skips an unreadable snapshot above the last intact one, and leaves the file, which the next start reads again. It goes when the replay writes it again, when a peer's snapshot is installed, or at a start with a later intact one.
A damaged spool segment stays until block time has passed every envelope that it can hold. In the same experiment the cluster signed 1.5 s after the restart, 2,000 retries got receipts, and the audit passed.

Refusing to start would have been simpler, but a lasting bad sector would then need an operator.

**Cost.** A running replica does not read the file again, so the recovery of the whole cluster needs a restart. `store check` fails while an unreadable snapshot is left.
The fix caused [a regression](storage-kept-snapshot-loses-missing-range.md), which is fixed too.

**Test.** `TestLastSnapshotSurvivesTransientReadError` and `TestUnreadableSnapshotIsRemovedOnceItIsSuperseded` in `internal/replica/storage`, and `TestCorruptSegmentIsKeptUntilItsEnvelopesHaveExpired` in `internal/replica/ordering/spool`, failed without the fix.
