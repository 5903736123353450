# A header cell with a line break lost its field

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. With `Pay`, a line break and `by` as the first cell, the file was signed without
`pay_by`. As the last cell, it was refused with a wrong cause.

**Cause.** The header was searched line by line.

**Fix.** The search splits records, and looks ahead without consuming lines, so a title with an unclosed quote is still skipped. A name that swallows
rows is refused.

**Cost.** None.

**Test.** `TestWrappedHeaderAndInvisiblePaddingGiveEqualBytes`.
