# A comma at the end of the header hid a split amount

Status: fixed. Rank 1.

**Found by** a model that tested payout files, as a lead.

**How it showed.** Under the header `...,amount,reference,` the row `...,1,250.00,` passed `custody sign --dry-run` as 1.00 with the reference `250.00`. Every row must have such an amount, and its last cell must be empty.

**Cause.** A row may have as many cells as the header, unnamed ones included, so the extra cell was not noticed.

**Fix.** If a row has more cells than names, and its amount and the next cell read as one amount, signing refuses it as ambiguous. So it does if the cell after the beneficiary starts with a space, since a tester got `Smith, John` read as `Smith`. `Smith,John` cannot be told from a name and a reference.

The first version had its own pattern for amounts, and a tester got seven forms past it, such as `1,250.00 EUR`. It also refused quoted cells. The second used only the parser of amounts, so another tester got the invalid `1,250.005` signed as 1.00. The third missed `12,50-` and a padded name. The check now refuses a valid amount, and any number with two or three digits after the comma. [The rest](files-split-value-reads-as-valid-row.md) is open.

**Cost.** A file whose lines all end in a comma is refused if an unquoted whole amount precedes a short numeric reference.

**Test.** `TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount` and `TestTrailingCommaOfTheHeaderDoesNotHideASplitName` in `internal/payoutfile` failed without the fix.
