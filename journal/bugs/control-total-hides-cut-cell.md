# Control totals disabled the check for a truncated last cell

Status: fixed. Rank 1.

**Found by** a model that tested payout files on real processes.

**How it showed.** A CSV file was cut inside its last cell, and signed with the right `--expect-count` and `--expect-total`. With `replaces` last, the debt was paid twice. With `account` last, a shortened account was paid.

**Cause.** The [earlier fix](files-known-a9.md) let either option lift the refusal. But no total depends on an ID, an account or a date.

**Fix.** Only an amount is exempt, and only with `--expect-total`.

**Cost.** A file that ends in such an unquoted cell needs a line end, even with control totals.

**Test.** `TestLastLineWithoutEndIsRefusedIfItMayBeCut` in `internal/payoutfile` had asserted the exemption. Its new assertion failed before the fix.
