# A failed read during a repair attempt did not cause another attempt

Status: fixed. Rank 2.

**Found by** a model that read [the fix for a waiting range](waiting-range-ignores-new-damage.md).

**How it showed.** Only in a unit test. A range waits below a gap that no peer can supply, and another of its blocks is damaged after the running attempt has passed it. The read of that block failed, and the block stayed damaged until the next read, or for an hour.

**Cause.** `resumeRepair` ended the wait of the running range, and `finishRepair` then started it again from the attempt's result.

**Fix.** `startRepair` sets the flag, and `finishRepair` can only clear it.

A read that fails between the read-back of a successful repair and its end is still not recorded. The range then counts as intact, like any with undiscovered damage, until the next read or the scrubber finds it.

**Cost.** One more attempt for such a read, after the range's backoff.

**Test.** `TestReadDuringAttemptResumesRepair` in `internal/replica/storage` failed without the fix.
