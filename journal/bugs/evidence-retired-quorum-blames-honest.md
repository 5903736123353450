# Five retired keys could make evidence name honest parties

Status: fixed. Rank 2.

**Found by** a model that read the monitor's code.

**How it showed.** An evidence file paired a forged checkpoint, cosigned with five retired keys, with a true one from which all but two cosignatures had been removed. `custody evidence` accepted it under the current policy, and named those two parties with their current keys.

**Cause.** A quorum needed the log key's signature only if one of its keys had expired at that size. A retired key still counts for the sizes of its epoch, and the forger can choose one of them.

**Fix.** Only a quorum of current keys counts without the log key's signature.

**Cost.** None. One side of the evidence that a monitor writes always has that signature.

**Test.** `TestRetiredKeysCannotBlameHonestParties` in internal/verify/monitor failed before the fix.
