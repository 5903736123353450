# IDs that were logged after the `--paid` file was written changed its meaning

Status: fixed. Rank 2.

**Found by** a model that read the bank's ledger. The second case showed while the first was fixed.

**How it showed.** In tests of the package, `--paid` had the line `1001`, which was not in the log. A successor reported a later, unpaid `001001` as accepted earlier, so it was never paid.
Conversely, if the line stood for a paid `001001`, that was paid again once somebody logged `1001`.

**Cause.** The comparison must use the log as it was when the file was written. A successor used the time of its own `init` for the payout, and every ledger used the current log for the line.

**Fix.** A line means itself only if it was logged before the first ledger's `init`. A successor does not know that time, so it rejects each match with a line of `--paid`, and names the line. Booked lines are exact, and are no longer compared.

**Cost.** A successor rejects a changed ID that the first ledger reported as accepted earlier. An unpaid match from before its first batch needs a return and a replacement.

**Tests.** `TestSuccessorReportsNoVariantAsPaid` and `TestLineThatIsLoggedAfterTheImportStillBlocksItsVariant` in bank failed without the fix.
