# A comma at the end of the header hid a row between two ditto marks

Status: fixed. Rank 2.

**Found by** a model that read the code. A unit test confirmed it.

**How it showed.** Two rows had a ditto mark in an ignored column, and only the header ended with a comma. The second row became a part of the first row's cell, and the file was accepted without it.
It took a profile with a constant currency, or with at most five columns.

**Cause.** A quoted cell counted as holding a row only if it had the separators of the header, including those before its blank names. The rows had fewer.

**Fix.** The cell is compared with the number of cells of its own record.

**Cost.** In such a file, a quoted text of several lines with as many separators as a row is refused, as it is under a header without that comma.

**Test.** `TestTrailingSeparatorOfTheHeaderDoesNotHideRowsInQuotes` in `internal/payoutfile` failed before the fix.
