# Setting up an archive on a nearly full disk stopped the replica

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** With 200 MiB free and a segment of 250 MB, the replica stopped after 36 to 45 s with `no space left on device`.

**Cause.** The archiver built each object in a file on the store's disk before it uploaded it, because the slots precede the records.

**Fix.** An upload reads the records twice, first for the slots, and streams the second pass to the bucket. It uses no disk space, and `store free-space` no longer needs `$TMPDIR`. A check of the free space was rejected, because the archive could then free nothing just when it is needed.

Each upload reads and verifies its segment once more. The repair of a lost object fetches it twice from the peers, and stores those blocks without certificates, so that both passes get the same bytes from any peer. The format is unchanged.

**Test.** `TestUploadTakesNoDiskSpace`.
