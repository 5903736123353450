# A power loss of the S3 server could lose a segment that was just deleted

Status: fixed. Rank 2.

**Found by** a model that read the code.

**How it showed.** In a test, a bucket lost each upload 30 s after it had confirmed it. The store had already deleted the segments, because they were past `local_retention`. No real server's power was cut.

**Cause.** SeaweedFS confirms an upload before its fsync, and the verification read the object from the server's page cache. S3 has no request that syncs an object.

**Fix.** With S3, the verification before a deletion must begin a minute after the party has first verified that version of the object. Linux writes dirty data back within 40 s by default. If the server has lost the object by then, the party uploads it again, and the delay starts again. The times are not stored, so a start also counts as an upload.

`custody store free-space` follows the same rule. It uploads the next segments while it waits, and reads each object twice instead of once. A server that holds data in memory for longer than a minute can still lose it.

**Test.** `TestDeletionFollowsVerificationAfterWriteBack` and `TestFreeSpaceVerifiesAfterWriteBack`.
