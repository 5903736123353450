# An equal amount and reference let a row replace another payee's payout

Status: fixed. Rank 2.

**Found by** a model that read the checks of payout files.

**How it showed.** In a test of the package, a row for `Merchant 2` was signed as the replacement of a payout to `Merchant 1` at another account, because both had 1 EUR and `Week 2`. One of the two debts is then unpaid, and the other can be paid twice.

**Cause.** The [earlier check](sign-replaces-other-debt.md) took amount and reference to identify a debt. Adjacent rows of a payroll share both, and a mistyped ID most likely names an adjacent row.

**Fix.** That exemption is deleted. The bank's rule is unchanged, since a replacement may name a new payee, and only the platform knows whether it should.

**Cost.** A replacement that changes both beneficiary and account needs `--accept-value`.

**Test.** `TestReplacementOfAnotherPayeesPayoutIsNotSent` had asserted the exemption. Its new assertion failed before the fix.
