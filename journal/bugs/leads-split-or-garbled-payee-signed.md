# Split and garbled payee names are signed

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** Under a header that ends with a comma, the unquoted `Smith,John` was signed as `Smith`. `BÃ¤ckerei MÃ¼ller` was signed too.

**Cause.** The reader found the second reading, but objected only after a space. Nothing checked for text that was decoded twice.

**Fix.** While no row settles the file's reading, the reader also objects if the cell after the name is capitalized words without a digit. That stops a correct file of that shape too, until the value is accepted or quoted. A [shared check](../shared-payout-checks.md) objects to text whose Windows-1252 bytes are UTF-8 of common letters.

**Test.** `TestNameThatMayBeSplitAtACommaIsNotSigned` and `TestTextThatWasDecodedTwiceIsNotSigned`.
