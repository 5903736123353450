# `store archive` can archive the blocks of another cluster

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** A run that refused a foreign segment had already written its blocks to the archive, which blocked later runs. After an interrupted repair, a run to another directory archived 63,487 foreign blocks and exited with 0.

**Cause.** Only the parent link of the last block is checked, and only after the copy.

**Fix.** Before its first write, a run follows all parent digests from the newest snapshot down to the lowest stored block. Below a gap it verifies a certificate. `--skip-damaged` does not override a broken link.
The command asks the replica to repair it.

**Options.** The links of one segment, and that to the next, all hold if both are foreign.

**Cost.** A run that has something to move reads the whole retained chain once.

**Tests.** `TestArchiveStopsAtForeignBlockInsideSegment`, `TestArchiveStopsAtBrokenLinkInLaterSegment`, `TestArchiveVerifiesCertificateBelowGap`, `TestCheckOfMismatchedBlockSchedulesRepair`.

**Later.** `store archive` and its tests were removed when [the replica took over archiving](../archive.md). `TestCorruptOrMismatchedLocalDataIsNotArchived` covers this case there.
