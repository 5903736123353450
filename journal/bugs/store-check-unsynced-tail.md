# `store check` fails at an unsynced tail

Status: deliberate. Rank 2.

**Found by** a model in the [check with power loss](../final-check-power-loss.md).

**How it showed.** After a power loss, an unsynced block had survived an earlier one. The check failed at once, although a start discards such blocks without loss.

**Cause.** The check takes each stored block above the end of the chain for proof of damage. The store does not record how far it has synced.

**What we tried.** a0f6d945 examined the first unreadable block. If a field of its slot or its part of a sector had only zeros, the check logged a warning and continued.
A disk that zeroes a sector of a synced block leaves the same bytes, so the loss of confirmed blocks above the newest snapshot then gave exit code 0. That commit's own test zeroed a synced block.
So did any damage to a record that has only one byte in a sector, if that byte is 0. The release fails in both cases, so we reverted the commit.

**Decision.** A false failure costs one start and a second check, and the error says so. It now also names both possible causes. Telling them apart needs the synced height on disk, which we did not add.

**Test.** `TestCheckFilesReportsZeroedBlockBelowAStoredOne` requires the failure for four zeroed ranges.
