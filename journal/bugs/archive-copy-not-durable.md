# The archiver deleted a segment whose archive copy was not durable

Status: fixed. Rank 1.

**Found by** a model that read the deletion path. It was shown in a unit test.

**How it showed.** Objects were copied to a directory without a sync, as `cp` does it. The archiver verified them and deleted the local segments. A power loss then left neither copy.

**Cause.** Only an upload synced its object. The read-back evicts clean pages, so it read the dirty ones from memory. A process that was killed between an upload's rename and its directory sync left the same state.

**Fix.** Each read-back by the archiver follows a sync of the object and of its directories. An object that cannot be synced is uploaded again.

**Cost.** Up to four syncs for each read-back from a directory, and nothing for S3.

**Test.** `TestCopiedObjectsAreDurableBeforeDeletion`.
