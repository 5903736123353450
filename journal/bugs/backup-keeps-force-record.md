# A backup with a force record bypassed the detection of copies

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of recovery on real processes.

**How it showed.** A backup taken between `custody recover --force` and the next start was copied back much later, under the conditions of [the restored party across an epoch switch](operator-known-a4.md).
The party resumed with four reports, and one ID got two receipts, in 3 of 3 runs. The runbook's restore, which deletes the vote log, was safe.

**Cause.** A force record counted also in a copy, although the original may have used it up. The command only appended, so a force from before the copy looked like one after it.

**Fix.** `OpenVoteLog` drops the force records of an uncertain vote log. `recover --force` writes such a log to a new file, which is no copy.

**Cost.** An operator must force again after a copy, a damaged tail or an upgrade between the command and the resumption.

**Test.** `TestCopyOfVoteLogKeepsNoEarlierForceRecord`, which failed before the fix.
