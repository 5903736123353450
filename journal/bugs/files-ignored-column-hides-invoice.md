# Two invoices under one ID became one payout

Status: fixed. Rank 1.

Found by a model that compared the reader with the release. Two rows had one ID, payee and amount, and different invoice numbers in an ignored column. The release refused the file.
The new reader gave both rows the receipt of one entry and exited with 0, so one invoice stayed unpaid. A profile must ignore such a column, so every profile had this gap.

**Cause.** Ignored columns were no longer read. But ignoring a column says that it does not change a payment, not that two rows are one debt.

**Fix.** Rows with one ID must agree in every column, including those under `ignore` and `require`. No word list reads those values.

**Cost.** As in the release, a repeated row with a new row number needs `--accept-value` with its ID.

**Test.** `TestRowsWithOneIDMustAgreeInEveryColumn`.
