# The monitor forgot a fully signed fork

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** One URL served a checkpoint of another history, with a quorum and without proofs, for one pass. When the log had passed its size, the monitor reported `ok`. With one cosignature
fewer, the same note became evidence.

**Cause.** Only checkpoints without a quorum were stored for a later comparison.

**Fix.** Every signed checkpoint that could not be compared is stored. Those with a quorum have their own four slots for each party, so junk cannot displace them, and raise `unverified`
until they are compared. The monitor asks for no proof of a stored size that no party has reached.

**Cost.** None.

**Test.** `TestForkWithQuorumIsKeptUntilLogReachesItsSize` in internal/verify/monitor.
