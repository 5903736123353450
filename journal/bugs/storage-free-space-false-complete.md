# After `store free-space`, a party was complete without the moved blocks

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** The party then started without `[archive]`, or with an empty new archive. It was complete, although it had no copy of 50,000 messages.

**Cause.** The command raises only the archived height, because it must work on a full disk. Completeness looked only at the catalog, and took such blocks for exempt ones of an earlier release.

**Fix.** [Completeness is computed from evidence](../completeness-from-evidence.md). The exemption is gone, so the command need not write the catalog. The party is incomplete after the command until its replica has read the moved segments once more.

**Test.** `TestBlocksMovedOfflineCountOnlyInVerifiedArchive` and `TestCompletenessMatchesModelOfCopies`.
