# A repeated header was paid if the profile's amount was a constant

Status: fixed. Rank 2.

**Found by** a model that tested `custody sign` and the bank on real processes.

**How it showed.** Two exports were concatenated, and the profile had a constant amount and account. The bank booked `claim-1001`, `claim-Claim` and `claim-1002`.

**Cause.** Only the parsing of an amount or of an IBAN refused such a row.

**Fix.** A CSV row is invalid if each cell that the profile reads is one of the profile's column names, in any order or letter case. The check follows the parsing of the fields, so `reconcile` and the monitor skip the row like any other invalid one.

**Cost.** With a profile, one more comparison of names for each row. It was not timed.

**Test.** `TestRepeatedHeaderIsNoPayout`.
