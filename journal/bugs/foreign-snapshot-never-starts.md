# A foreign snapshot keeps a replica `restoring` for ever

Status: open. Rank 2.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** With the newest snapshot replaced by that of another cluster, the replica blamed all six peers and never named the file.

**Cause.** Any snapshot with a valid checksum is trusted, even if the stored block at its height differs.

**Left to try.** Compare its cluster with the configuration, and its digest in each scrub. No fix has been tried yet.

**Test.** `TestForeignSnapshotIsDiscarded` is expected to fail.
