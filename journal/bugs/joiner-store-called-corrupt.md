# `store check` called a joiner's store corrupt

Status: fixed. Rank 3.

**Found by** a model that [tested the joiner](../review-joiner.md) on real processes.

**How it showed.** On a stopped, healthy joiner, the command failed with `stored data is corrupt` and the name of a segment. An operator could take the new disk for a bad one.

**Cause.** An offline command needs the whole index, and reported the first entry that the backfill had not fetched as any other absent record.

**Fix.** The error says that the party is a joiner, and what to wait for.

**Cost.** Real damage in such a store gets the same message. The replica repairs it.

**Test.** `TestOfflineCommandDoesNotCallAJoinerCorrupt`.
