# One submitter's key queries delay every other submitter

Status: fixed. Rank 1.

**Found by** a model that tested real processes.

**How it showed.** A submitter asked for 2,048 derived keys at a time on its 32 connections. Another submitter's p99 rose from 0.2 to 4.5 s.

**Cause.** For a client that derives no keys, the replica computed each on the connection's goroutine, without a limit.

**Fix.** A submitter's connections together get 2,048 such keys a second, and a replica derives for one query at a time. Only an SDK of 9c60989 or earlier asks this way, so its first use of derived keys is limited to that rate. A query also gets the log key only once.

**Test.** `TestSubmitterGetsDerivedKeysAtALimitedRate`.
