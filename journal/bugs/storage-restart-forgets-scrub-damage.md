# A restart made the archive's scrubber forget a damaged object

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** A replica was restarted just after its scrubber had passed a truncated object of a moved archive. It then logged `finished reading the whole archive` and was complete, so the operator could delete the intact original.

**Cause.** The scrubber saved its position at once, but passed the damage to the archiver through a channel in memory.

**Fix.** The channel is gone. Whoever finds a damaged object writes it to the catalog before it continues, which costs that one read an fsync. The scrubber of the local files likewise saves damage before its position. A moved archive no longer depends on the scrubber: [completeness is computed from evidence](../completeness-from-evidence.md).

**Test.** `TestDamageIsDurableWhenItIsFound`, and `TestScrubberSavesCorruptionBeforeItsPosition` for the disk.
