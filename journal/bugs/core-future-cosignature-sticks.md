# A party kept a cosignature from the future after its clock was corrected

Status: fixed. Rank 2.

**Found by** a model that tested the core with shifted clocks.

**How it showed.** One clock was an hour ahead for 3 s while the log was idle. That party then published a cosignature an hour ahead, which its peers dropped. With two parties down, lookups failed until the next log entry.

**Cause.** A cosignature replaced the stored one only if its time was later.

**Fix.** A stored cosignature that is more than 10 s ahead of the clock is replaced by any valid one, and left out of new checkpoints. That also covers the cosignatures of peers whose clocks were wrong together with this party's.

The same tester saw, in 2 of 2 runs, that a step back by 2 s gave a larger tree an earlier time than a smaller one. A process now never lowers its timestamp, unless the last one is more than 10 s ahead.
Beyond that the two rules conflict, and a usable cosignature wins. [A restart](cosignature-order-after-restart.md) needed a fix of its own.

A later model that tested the core saw a gap by reading: a tree head without a quorum verified only one cosignature of each party, so it replaced none. An idle party could then stay without a checkpoint.
It now verifies another one, at most twice a second. `TestHeadWithoutAQuorumTakesCosignaturesAfterAClockCorrection` failed without that. I did not reproduce it on real processes.

**Cost.** None.

**Test.** `TestCosignaturesFromBeforeAClockCorrectionAreReplaced` and `TestLargerTreeGetsNoEarlierTimeAfterAClockStep` in `internal/replica/checkpoint`.
