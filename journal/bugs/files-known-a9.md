# A cut amount, uniformly unpayable rows and `payout-None` were signed

Status: fixed. Rank 1.

Found by a model that read the code, and reproduced by a model that tested payout files on real processes. A file that ended in `98` for `980.00` was
paid. So were files with `Completed` or `Makulerad` in every row, and the ID `payout-None`.

**Cause.** A last line needed no end, any status passed if all rows agreed, and a marker of a missing value had to be the whole ID.

**Fix.** A last line without an end is refused as ambiguous if its last cell is an unquoted amount, ID, account without check digits or shortened
date, unless a control total is given ([since narrowed](control-total-hides-cut-cell.md) to the amount). Statuses fall under [the rule for columns](files-replaces-column.md). Markers are found between the parts of an
ID.

**Options and wrong guesses.** `--expect-count` does not lift the refusal for an amount, since the count of a cut file is right. `NA` is no marker in
an ID, because it is also a region.

**Cost.** Such a file needs a line end or `--expect-total`. A file that is cut between rows is still detected only by a control total.

**Test.** `TestLastLineWithoutEndIsRefusedIfItMayBeCut`, `TestColumnThatIsNotUnderstoodIsRefused`, `TestRowThatIsNoWholePayoutIsNotSigned`.
