# An IBAN that had lost a check digit was signed

Status: fixed. Rank 2.

**Found by** a model that tested payout files and the bank on real processes.

**How it showed.** Under `account`, `NL9ABNA0417164300` and `DEB9370400440532013000` were signed and booked.

**Cause.** An account counted as an IBAN only with two check digits, or the look-alikes of 0 and 1.

**Fix.** Signing refuses an account that has a country, one digit in the next two positions, and the length of that country's IBAN or one less.

**Cost.** A national account of that form needs `--accept-value`.

**Test.** `TestIBANThatLostACheckDigitIsRefused` in `internal/payoutfile` failed without the fix.

**Later.** That test is gone, and `TestDamagedAccountIsRefusedWithItsCause` in `internal/account` has such IBANs.
