# A check mark under `Do not pay` was read as an empty cell

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. Rows with `✓` under `Do not pay`, `❌` under `Status` and `+` under `Direction` were paid,
while `✓` under `Approved` was refused.

**Cause.** Values were reduced to their letters and digits, so a symbol became empty.

**Fix.** The summary of a column under [the rule for columns](files-replaces-column.md) keeps symbols. A check mark is an approval, and any other
symbol is not understood.

**Cost.** None.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused`, `TestUnderstoodColumnIsAccepted`.
