# An unreadable or deleted spool file or vote log stopped the replica

Status: fixed. Rank 2.

**Found by** a model that tested storage with injected read errors.

**How it showed.** With EIO from an old spool segment or from `votes.log`, every start exited with 3, although wrong bytes in the same file were repaired. A running replica also exited after an expired segment had been deleted.

**Cause.** The record log returned a read error without classifying it, and the spool took a file that was already gone for a failed deletion.

**Fix.** EIO while opening or reading a record log is damage: the segment is dropped, or the vote log is renamed. A failed fsync still stops the replica. The spool ignores a missing expired segment.

Looking for more of the kind showed a quiet one. If the *current* segment, the vote log or their directory was deleted or replaced, the replica went on syncing an unlinked file, and acknowledged envelopes that a restart would not find.
Each fsync now checks that the path still names the file. If not, the log writes all its records to that path again before the call returns.

A segment whose checksums hold but whose records cannot be parsed still stops the replica. It could be of a later format, and such a file must be kept.

**Cost.** Two `stat` calls for each fsync of the vote log or the spool.

**Test.** `TestUnreadableRecordLogIsCorrupt` and `TestRecordLogIsWrittenAgainAfterItsFileIsLost` in `internal/platform/durable`, and `TestSpoolContinuesAfterItsDirectoryIsDeleted` in `internal/replica/ordering/spool`.
