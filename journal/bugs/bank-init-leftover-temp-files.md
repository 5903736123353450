# Each killed `bank init` left a copy of its import

Status: fixed. Rank 2.

**Found by** a model that tested the bank on real processes.

**How it showed.** After three kills, the ledger's directory had three hidden files, each as large as the import, which no command removed.

**Cause.** The import was written under a random name, as in [`custody sign`](files-leftover-temp-files.md).

**Fix.** It has one name, which the next `init` truncates under the directory's lock. The other random names are in directories that are cleaned when opened, or are small files, except the copy that `store archive` makes of a damaged segment.

**Cost.** None.

**Test.** `TestCreateRemovesTemporaryFileOfAKilledImport` in `bank` failed without the fix.
