# A row that was refused for its date, key or `replaces` conflicts with its correction

Status: open. Rank 2.

**Found by** a model. It is what remains after the [fix for refused rows](readers-refused-row-blocks-comparison.md).

**How it shows.** A row is refused only because its `pay_by` has passed, its key is wrong, or its `replaces` names an ID that is not logged. The backend sends a correction with the same ID, and the expected files have both rows.
Reading them fails with "different content", so `reconcile` stops and the monitor raises an alert, until the refused row is removed.

**Cause.** A row yields to another only if the file itself shows that it is refusable. These three refusals depend on the time of the request or on the log, so both rows are valid to the reader.

**Options.** None was built. Accepting whichever row matches the log would hide that the wrong one of two valid rows was signed. A safe fix has to show from the log that the other row could not have been signed, or needs the records to mark a refusal.

**Test.** `TestRowRefusedForItsDateKeyOrReplacesYieldsToItsCorrection` reads both rows of each of the three kinds.
