# One flipped bit made store archive delete a segment of intact blocks

Status: fixed. Rank 1.

**Found by** a model that tested the store, by flipping a bit of a segment's header after the other parties had archived that segment.

**Symptom.** The command named only block 1 as damaged. With `--skip-damaged` it deleted all 65,535 blocks, and archived none.

**Cause.** A damaged header made every read fail, although each record has its own checksum and the header is a constant. Skipped blocks were then deleted with their file.

**Fix.** Archiving reads records despite a damaged header, and the replica writes such a header again without a peer. If a block is in neither the segment nor the archive, the whole file is copied to the archive
under a name with its digest, and read back, before it is deleted; a damaged slot can hide an intact block. The error gives the number of damaged blocks.

**Options.** Letting the command repair the header needs a write to a disk that is failing or full. A rename to the archive does not cross file systems.

**Cost.** The archive holds an incomplete segment twice.

**Tests.** `TestArchiveReadsSegmentWithDamagedHeader`, `TestArchiveKeepsFileOfDamagedSegment`, `TestCorruptSegmentHeaderIsRepairedWithoutPeers`. `TestScrubFindsCorruptionInRunningStore` now damages a slot as well as the
header, which alone no longer waits for peers.

**Later.** `store archive` and its tests were removed when [the replica took over archiving](../archive.md). It never passes over a damaged block.
