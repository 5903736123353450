# `custody sign` exited with 0 for rows that were voided during the run

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. A run of 20,000 rows lost its gateway, the submitter was voided and replaced, and the run
resumed and exited with 0. The bank rejected 16,000 rows.

**Cause.** Entries logged after the start of the run, less 5 s, were exempt, on the argument that a void revokes its submitter. That assumes one
submitter for the whole run. The voids were also fetched only once, at the first old row.

**Fix.** The exemption is deleted. Every run fetches the voids after it has saved its receipts, with a challenge that proves them current. It keeps
only the set of submitters, and reads its output again if a void names one.

**Options and wrong guesses.** Skipping the fetch when the last call logged a new entry needs a clock or a further lookup to know that the entry is
new, and still misses a void that is logged while that response is delayed.

**Cost.** A first run now needs five parties' public URLs, or `--skip-void-check`, and makes that round of requests.

**Test.** `TestVoidDuringTheRunIsReportedWhateverTheClock`. It replaces `TestEntryWithinTheClockSkewNeedsNoVoids`, which asserted the exemption.
