# An export with a profile could not be reconciled with its correction

Status: fixed. Rank 2.

**Found by** a model that followed the guides as a new user would.

**How it showed.** With `--profile`, the correction was invalid, and without it the export was. With only the export, `reconcile` listed the platform's own replacement as an unexpected payout, for which the manual's answer is to void the submitter's payouts.

**Cause.** Every expected file was read with the same profile, and the monitor took only one file.

**Fix.** An expected file that lacks a column of the profile and has the standard ones is read without the profile. A file that has the profile's columns is never read another way. The monitor's `--expected` is repeatable.
Signing is unchanged. Two exports that need different profiles still take one run each, or `custody sign --dry-run` to convert one.

**Test.** `TestExportIsComparedTogetherWithItsCorrection`.
