# A party that lacks a segment of the log is `complete`

Status: open. Rank 1.

**Found by** a model that tested [the inventory](complete-while-blocks-lack.md) on real processes.

**How it showed.** At 6,000,000 entries, the first segment of `log/level-0` was deleted at each stopped party in turn, each time after all seven were complete. Its entries were lost everywhere, and signing stopped. That was one run.

**Cause.** The inventory covers only the chain, and the scrubber resumes above the absent ranges.

**Test.** `TestStoreWithoutLogSegmentIsNotComplete` is expected to fail.
