# A row that was refused for its date, key or `replaces` conflicted with its correction

Status: fixed. Rank 2.

**Found by** a model. It is what remains after the [fix for refused rows](readers-refused-row-blocks-comparison.md).

**How it showed.** A row is refused only because its `pay_by` has passed, its key is wrong, or its `replaces` names an ID that is not logged. The backend sends a correction with the same ID, and the expected files have both rows.
Reading them fails with "different content", so `reconcile` stops and the monitor raises an alert, until the refused row is removed.

**Cause.** A row yielded to another only if the file itself showed that it is refusable. These three refusals depend on the time of the request or on the log, so both rows are valid to the reader.

**Fix.** For an ID with different valid rows, in one file or several, the reader asks the log about each row. A row does not count if it could not be signed in place of the logged entry, or now if the ID is not logged.
One remaining row is compared. Two are still an error, and so is a failed lookup. With none, the ID has an invalid row.

| Option | Why not, or why |
|---|---|
| Accept whichever row matches the log | It would hide that the wrong one of two valid rows was signed. |
| Accept it if the rows differ only in these three fields | A dropped `replaces` pays twice, and a wrong key debits another merchant. |
| Judge the rows by today's date and grants | Both rows expire in the end, and a later withdrawal would excuse a row that was valid. |
| **Judge them at the logged entry** | Chosen, and the only one that was built. A missing grant counts only if the submitter has lost none since, because the signed state has only the present grants. |

**Cost.** A few lookups for each conflicting row, once for each run if its ID is logged. With several files, the monitor keeps one more map entry for each row.

**Test.** `TestRowRefusedForItsDateKeyOrReplacesYieldsToItsCorrection` runs `reconcile` and the monitor with six refused rows and three valid ones, in one file and in two.
