# A range below an unavailable gap did not repair later damage

Status: fixed. Rank 2.

**Found by** a model that tested the change to the retries of block repairs.

**How it showed.** No peer could supply block 2,048. Blocks 1,300 to 1,699 were then damaged too, and stayed so until a restart, although a peer held them (2 of 2 runs).

**Cause.** That change made a range wait without a limit for the one above it.

**Fix.** A failed read of a message retries its range, and the wait ends after an hour.

**Cost.** One attempt an hour for each waiting range. In one run, about 300 failed reads in such a gap took 4.9 s of CPU time instead of 0.7 s. A read during a running attempt [caused no further one](resumed-repair-overwritten.md).

**Test.** `TestLaterCorruptionBelowUnavailableGapIsRepaired` failed without the fix. `TestRangeBelowUnavailableGapIsRetriedHourly` runs two hours under a virtual clock, and failed with a timeout of a minute and with one of 1,000 hours.
