# `store archive` can archive the blocks of another cluster

Status: open. Rank 1.

**Found by** a model that tested the fixes of the store on real processes.

**How it showed.** A run that refused a foreign segment had already written its blocks to the archive, which blocked later runs. After an interrupted repair, a run to another directory archived 63,487 foreign blocks and exited with 0.

**Cause.** Only the parent link of the last block is checked, and only after the copy.

**Left to try.** Verify every parent link before the first write. No fix has been tried yet.

**Test.** `TestArchiveStopsAtForeignBlockInsideSegment` is expected to fail.
