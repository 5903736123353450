# `reconcile` reported a new receipt as outside the whole log

Status: fixed. Rank 2.

Found by a model that tested the bank's ledger. Directly after `sign`, with two parties down, 41 to 52 of 100 runs exited with 2 for matching files.

**Cause.** A receipt is returned before its checkpoint is published, and the range ended at the largest published one.

**Fix.** While the range ends with the log, a valid receipt beyond it makes the command wait for a larger checkpoint and select the range again. After
15 s it exits with 1. With `--expected`, the range also reaches the size that the check of voids proved current, so a cache cannot hide a thief's
payout. The same case then gave 0 of 100.

**Options and wrong guesses.** Reading all receipts before choosing the range is impossible for pipes, which are read once. The receipt's own
checkpoint cannot serve, since its tiles may not be published yet.

**Cost.** Usually one wait of 100 ms.

**Test.** `TestReceiptAheadOfThePublishedLogExtendsTheRange`, `TestCachedCheckpointDoesNotHideAnEntryBelowMinSize`.
