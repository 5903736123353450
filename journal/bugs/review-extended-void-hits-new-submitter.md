# Extending a void as the runbook says voids the new submitter

Status: fixed. Rank 1.

**Found by** a model that reviewed the [first fix](followup-runbook-voids-nothing.md) on real processes.

**How it showed.** After the procedure, the settlement showed an older theft. Repeating step 2 in the same shell revoked and voided the new submitter for ever, and left the thief's payout payable.

**Cause.** The procedure ended by setting `SUBMITTER` to the new ID, which only the rehearsal's second round needed.

**Fix.** No block changes `SUBMITTER`. The tests set it between two thefts.

**Test.** `TestTheftProcedureStopsEachThief` repeats step 2 after the last step, and then signs.
