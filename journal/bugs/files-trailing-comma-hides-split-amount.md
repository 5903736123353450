# A comma at the end of the header hid a split amount

Status: fixed. Rank 1.

**Found by** a model that tested payout files, as a lead.

**How it showed.** Under the header `...,amount,reference,` the row `...,1,250.00,` passed `custody sign --dry-run` as 1.00 with the reference `250.00`. Every row must have such an amount, and its last cell must be empty.

**Cause.** A row may have as many cells as the header, unnamed ones included, so the extra cell was not noticed.

**Fix.** If a row has more cells than names, and its amount and the next cell read as one amount, signing refuses it as ambiguous. By reading, a split name moves text into the next column, which fails that column's check unless it is the reference.

**Cost.** A file whose lines all end in a comma is refused if a whole amount precedes a reference of up to three digits.

**Test.** `TestTrailingCommaOfTheHeaderDoesNotHideASplitAmount` in `internal/payoutfile` failed without the fix.
