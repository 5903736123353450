# Control totals disabled the check for a truncated last cell

Status: fixed. Rank 1.

**Found by** a model that tested payout files on real processes.

**How it showed.** A CSV file was cut inside its last cell, and signed with the right `--expect-count` and `--expect-total`. With `replaces` last, the debt was paid twice. With `account` last, a shortened account was paid.

**Cause.** The [earlier fix](files-known-a9.md) let either option lift the refusal. But no total depends on an ID, an account or a date.

**Fix.** Only an amount is exempt, and only with `--expect-total`. A second tester cut a file after its last separator, which lost a `hold`, a `pay_by` or an `executing_bank`. Such an empty cell is now refused too, as is any date that another digit would change.
A shortened name, reference or bank still passed ([since narrowed](files-cut-bank-or-payee.md)): most files end in one, and it changes neither the account nor the amount.

**Cost.** A file that ends in such an unquoted cell needs a line end, even with control totals.

**Test.** `TestLastLineWithoutEndIsRefusedIfItMayBeCut` in `internal/payoutfile` had asserted the exemption. Its new assertion failed before the fix.
