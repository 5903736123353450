# The runbook's departure could not replace a stalled refresh

Status: fixed. Rank 2.

**Found by** a model that tested the operators' procedures.

**How it showed.** `prepare_party` refused to overwrite `next/signer.key`.

**Cause.** The runbook offered a departure in place of a cancellation, but both attempts need the directory `next`, and the first one's secret is still `pending`.

**Fix.** The runbook says to cancel first.

**Cost.** One more proposal, with three approvals.

**Test.** `TestRunbookProcedures` in `test/e2e` runs a departure after a cancellation. No test fails on the old sentence.
