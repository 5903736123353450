# A copied archive was never read

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** An interrupted copy left a truncated object. If the copy had the same path on a new machine, or the party had an empty data directory, the party was complete for up to 30 days.

**Cause.** A listing compared only names. A scrub started only if the URL differed from the one in the store's own catalog, and completeness did not wait for it.

**Fix.** [Completeness is computed from evidence](../completeness-from-evidence.md). A verification now holds for one version of an object at one location. After a move, the party is incomplete until it has read the copy at `max_mbit`. The archive has a new object `verified`, which earlier releases ignore.

**Test.** `TestCopyAtSameURLIsRead`, `TestVerificationsOfEarlierReleaseCountAtUnchangedLocation` and `TestCompletenessMatchesModelOfCopies`.
