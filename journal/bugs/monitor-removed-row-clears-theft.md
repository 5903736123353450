# A listed ID cleared a proven theft when its row left the payout file

Status: fixed. Rank 1.

**Found by** a model that tested the monitor.

**How it showed.** With `--expected` and `--expected-ids`, a receipt had another amount than its row, and raised `unknown_payout`. An export rewrote the payout file in place, so that it had only its header for 3 s. The alert ended, and did not return with the row.

**Cause.** Without a row the listed ID sufficed, and a cleared payout is never compared again. The same held for an entry in its grace period.

**Fix.** A pending or unknown payout records as `had_row` that the file has listed it. From then on only a matching row and receipt make it known.

**Cost.** Deleting a row no longer clears its alert.

**Test.** `TestListedIDClearsNoPayoutThatItsRowHasContradicted` in internal/verify/monitor failed before the fix.
