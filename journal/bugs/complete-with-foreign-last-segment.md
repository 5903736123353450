# A party was `complete` with another cluster's last segment

Status: fixed. Rank 2.

**Found by** a model that tested the inventory on real processes.

**How it showed.** The last segment of a running replica's chain was overwritten with another cluster's. The party stayed complete, without its own blocks of that segment.

**Cause.** The inventory checks a segment's link to the next, and the last has none. The replica appends its own blocks to the foreign file, so the newest record is right too.

**Fix.** Each pass compares the last block of the previous pass, or at first that of the snapshot, with its stored record. A difference starts the repair from the top.

**Cost.** One read of a block for each status.

**Test.** `TestMismatchedLastSegmentEndsCompleteness` in `internal/replica/storage`.
