# One run with other options erased a theft that a row had shown

Status: fixed. Rank 1.

**Found by** a model that tested the monitor on real processes.

**How it showed.** A row contradicted a logged payout, and was then reissued under a fresh ID. After one run without files, the usual command accepted the thief's payout by its ID, and exited with 0.

**Cause.** A change to a stricter rule forgot that the entry [had had a row](monitor-removed-row-clears-theft.md). A run without `--expected` ignored that too.

**Fix.** That fact outlasts the change, and counts under every rule. `TestStricterRuleComparesEarlierEntries` had expected a weaker rule to clear such an alert, and now expects the alert.
The first version also kept the alert of an own payout whose receipt came after the change. The state now has the row's hash, and a matching receipt ends the contradiction (`TestLateReceiptOfARemovedRowEndsTheContradiction`).

**Cost.** Dropping `--expected` no longer clears such an alert. Deleting `keys.json` does.

**Test.** `TestOtherRuleClearsNoPayoutThatItsRowHasContradicted` in `internal/verify/monitor` failed before the fix.
