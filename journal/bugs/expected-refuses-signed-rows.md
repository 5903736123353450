# `--expected` and `replaces` could not read a payout that a backend had signed

Status: fixed. Rank 2.

**Found by** a model that tested the clients. A backend signed the ID `100234.0` or the account `****6789`, and exported the same values. `cancel --expected` and `reconcile --expected` exited with 1 for the
whole file, and `custody sign` refused that ID in `replaces`. No option helped.

**Cause.** The rules for fields refuse what a spreadsheet has damaged in every file, but the service signs such values.

**Fix.** `--accept-value` now exists wherever `--expected` does. There and in `replaces`, it overrides every rule for a text or a currency that the replicas do not apply. New rows are signed as before.

**Options.** Reading such values without the option would be wrong for a damaged export: `cancel --expected` would cancel the unused ID `100234.0`, and the signed payout `100234` would be reissued.

**Cost.** Each such value must be named. A model that compared the scripts called this weaker than the manual, which seemed to promise reading such a file without an option.

**Test.** `TestValueThatOnlyABackendSignsIsComparedOnceAccepted`, which failed without the fix.
