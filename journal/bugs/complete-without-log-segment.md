# A party that lacks a segment of the log is `complete`

Status: fixed. Rank 1.

**Found by** a model that tested [the inventory](complete-while-blocks-lack.md) on real processes.

**How it showed.** At 6,000,000 entries, the first segment of `log/level-0` was deleted at each stopped party in turn, each time after all seven were complete. Its entries were lost everywhere, and signing stopped. That was one run.

**Cause.** The inventory covered only the chain, and the scrubber resumes above the absent ranges.

**Fix.** The inventory covers each level of the log, and the attachments. It compares the first record of each of those segments with its digest, which reveals a file of another log.
The table of the attachments is sparse, so the new file `store/attachment-list` names its records. A start that lacks the file scans the log for them.

**The same mistake elsewhere.**

- Once blocks are archived, the newest snapshot is the last copy of the state. Its removal under a running replica showed after up to 10 s. Each status now checks its size.
- A truncation showed after up to a second, because a status examined only the directory. It now examines every segment's file, and the rules about the directory's time are gone.
- A truncation of a table's last segment did not show at all once an append had made the file grow past the lost records. The inventory now reads the records whose slots overlap.
- `ids/`, `checkpoint`, `progress` and `damaged` are derived, and the vote log and the spool hold nothing finalized. The design now says that bytes overwritten inside a record are left to the scrubber.

**Options.** An empty file for each segment without attachments would be one more file every 65,536 entries. Trusting the directory's listing misses a removal while the replica is stopped.

**Cost.** A status makes one `stat` call for each segment, and can wait up to 250 ms for its turn; lookups no longer build one. After a start, `complete` also waits for the log's segments, about one for each million entries, at 40 a second.
After the upgrade or a snapshot sync it waits for one scan of the unlisted entries. Each snapshot writes one more file, in the background.

**Tests.** `TestStoreWithoutLogSegmentIsNotComplete`, `TestLostAttachmentListHidesNoMissingAttachment`, `TestStoreWithoutItsSnapshotIsNotComplete`, `TestAppendAfterTruncationHidesNoLostRecord`, `TestTruncationUnderRunningStoreEndsCompleteness`.
