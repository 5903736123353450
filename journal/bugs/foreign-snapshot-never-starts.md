# A foreign snapshot keeps a replica `restoring` for ever

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** With the newest snapshot replaced by that of another cluster, the replica blamed all six peers and never named the file.

**Cause.** Any snapshot with a valid checksum is trusted, even if the stored block at its height differs.

**Fix.** A start compares the cluster ID in each snapshot with the configuration's, and discards the foreign ones. If all are foreign, the configuration may be wrong, so it deletes nothing and stops with their names.
A running replica compares each file with the digest that it has listed.

**Options.** A comparison with the stored block cannot tell which of the two is foreign.

**Cost.** A SHA-256 of each retained snapshot every 10 s.

**Tests.** `TestMismatchedSnapshotIsDiscarded`, `TestSnapshotReplacedUnderRunningStoreIsRepaired`.
