# `store check` called an unsynced tail damaged

Status: fixed. Rank 2.

**Found by** a model in the [check with power loss](../final-check-power-loss.md).

**How it showed.** After a power loss, an unsynced block had survived an earlier one. The check failed at once, although a start discards such blocks without loss.

**Cause.** The check took each stored block above the end of the chain for proof of damage.

**Fix.** The store does not record how far it has synced, so the check examines the first unreadable block. If a field of its slot or its part of a sector has only zeros, the check logs a warning and continues. Any other gap still fails it.

**Cost.** A disk that zeroes a sector of a synced block above the newest snapshot now causes that warning instead of a failure. A start fetches the block again in both cases. A file system that leaves old data in an unwritten sector still causes the failure.

**Test.** `TestCheckFilesAcceptsUnsyncedBlockAboveALostOne`. `TestCheckFilesReportsCorruptionThatOpenTolerates` still requires the failure for a flipped bit.
