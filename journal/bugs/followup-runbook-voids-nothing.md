# The runbook's theft procedure voids nothing

Status: fixed. Rank 1.

**Found by** a model that tested real processes.

**How it showed.** An operator pasted steps 1 and 2. The void started at the revocation, and the bank then accepted the thief's EUR 99,000.

**Cause.** Step 1 set `THEFT_TIME` to the current time, even if the operator had set it.

**Fix.** The operator sets the time, and the block fails without one. Its only fallback is the recorded creation time of the submitter key, which no theft can precede.
We considered voiding everything by default. A void cannot be undone, so a forgotten variable should not cause one. The later steps can be repeated, and only the last deletes a file.

**Test.** `TestTheftProcedureStopsEachThief` runs the blocks as printed against a thief with the token, a scoped token and the submitter key.
