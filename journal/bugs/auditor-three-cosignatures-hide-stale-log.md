# Three fresh cosignatures kept a monitor on an old log

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** Two honest parties were cut off, a faulty one ran on both sides, and a proxy sent the monitor to the minority. It reported `ok` on the old tree while the quorum signed a thief's payout.

**Cause.** A checkpoint's age was that of its third-newest cosignature. Three cosigners include an honest party, but not one of every quorum.

**Fix.** The age is that of the fifth-newest, as for a bank. Two faulty parties that backdate cannot raise a false `frozen`: replicas ignore a cosignature that is much older than their tree head,
and on an idle log the five honest ones are renewed each second.

**Cost.** `cosigned_at` and its metric can be slightly older than before.

**Test.** `TestFrozenLogIsNotMaskedByThreeFreshCosignatures` in internal/verify/monitor.
