# The advice for a void payout had a superseded one reissued

Status: fixed. Rank 1.

**Found by** a model that tested payout files and the bank on real processes.

**How it showed.** A payout to a wrong bank was refused, and a fresh ID paid its debt. A void later listed both. The table of differences said to replace each, the bank rejected the first one's replacement for the refusal, and the decision table then gave the debt a second fresh ID.

**Cause.** Only the runbook said to omit a payout that was already reissued or withdrawn.

**Fix.** The decision table, the table of differences and the error of `custody sign` now say so. No program can enforce it, since a fresh ID has no link to its debt. The tester's control, which follows that rule, pays once.

**Cost.** None.

**Test.** `TestVoidRowIsReportedAndKeepsItsReceipt` in `internal/payoutfile` failed without the fix. It covers the error, and not the manual.
