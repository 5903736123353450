# A replaced output gained its directory's default ACL

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of payout files.

**How it showed.** An output with mode 0640 and no ACL became readable by the user of the directory's default ACL after a rerun.

**Cause.** The temporary file inherits that ACL. `durable.CopyPermissions` overwrote it only if the old file had one.

**Fix.** It removes the inherited ACL otherwise.

**Cost.** None.

**Test.** `TestReplacedOutputInheritsNoDefaultACL`.
