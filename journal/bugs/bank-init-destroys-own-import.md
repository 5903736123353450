# init destroyed the list of paid IDs

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** After the loss of a journal, `init --paid ledger/imported-ids` deleted that file. Piped through `cat`, it imported 8,193 of 50,001 IDs and exited with 0.

**Cause.** The import was opened with `O_TRUNC` under its final name before the input was read, and was removed after an error.

**Fix.** It is written under a temporary name, and renamed once it is complete. An existing `imported-ids` is replaced only by the same content, which an interrupted `init` leaves. Counting that file as a ledger
would be simpler, but `init` could then not be repeated after a crash.

**Cost.** A killed `init` can leave a hidden temporary file.

**Test.** `TestCreateKeepsImportOfLostLedger` in bank.
