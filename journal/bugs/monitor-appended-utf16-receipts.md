# The monitor could not read receipts that were appended in UTF-16

Status: fixed. Rank 2.

**Found by** a model that compared the two verifiers.

**How it showed.** The monitor read a receipts file in UTF-16 at its start. After the first appended line it raised `unverified` until its restart, and called each new payout unknown.

**Cause.** It read only the new bytes, which lack the byte-order mark.

**Fix.** Such a file is read from its start.

**Cost.** Each change of a UTF-16 file verifies all its receipts again.

**Test.** `TestReceiptsAreAppendedInUTF16` in internal/verify/monitor failed before the fix.
