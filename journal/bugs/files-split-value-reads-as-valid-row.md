# A value with an unquoted comma can read as a valid row

Status: fixed. Rank 2.

**Found by** a model that tested the checks of payout files.

**How it shows.** Under the header `...,amount,reference,` the row `...,12,3333,` is signed as 12.00 with the reference `3333`. `Smith,John` is read likewise. Every row must have such a value, and an empty last cell.

**Cause.** The bytes are those of a correct row that ends in a comma, as spreadsheets write it.

**Attempts.** [Four versions of the check](files-trailing-comma-hides-split-amount.md) now refuse every valid amount, any number with two or three digits after the comma, and a name with a space after it.
Refusing each whole amount before a digit would also refuse ordinary exports with invoice numbers, and no rule covers `Smith,John`. `--expect-total` detects the amount.

**Fix.** The trailing separator is now [a property of the whole file](../payout-profiles.md). One row with a single reading settles it. Otherwise a second reading that changes an amount refuses the file,
unless a control total decides. The test that accepted a lone `1,2501,` contradicted this one, and now expects a refusal. `Smith,John` changes no amount, and is a documented limit.

**Test.** `TestOneRowWithASingleReadingSettlesTheTrailingSeparator` and `TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount`.
