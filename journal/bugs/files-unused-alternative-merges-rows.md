# Two rows that differed in an unused account column became one payout

Status: fixed. Rank 2.

**Found by** a model that tested payout files on real processes.

**How it showed.** A profile had `account = "{IBAN} | {Account number}"`. Two rows had one ID, IBAN and amount, and different account numbers. `custody sign` exited with 0, and the bank paid one.

**Cause.** Rows with one ID were compared by their messages, and by the columns that no field names. But a template can name a cell that its text does not show: an unused alternative, or a bank code beside an IBAN.
It can also join different cells into equal text, as `{A}{B}` does with `1`, `23` and `12`, `3`.

**Fix.** The comparison omits a column only if some field is exactly that column.

**Cost.** A repeated row that spells a cell of a longer template differently needs `--accept-value` with its ID.

**Test.** `TestRowsWithOneIDMustAgreeInEachCellOfATemplate` in `internal/payoutfile` failed before the fix.
