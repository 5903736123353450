# A bank code inside the account is exported as part of the account number

Status: fixed. Rank 1.

**Found by** a model that compared other projects' bug reports with this program.

**How it showed.** A row of the scheme `general` had the account `20-00-00 40118822`, as the manual prescribed. The export named that whole text as the account number.

**Cause.** The account and the bank code were checked separately, and the manual gave one form for rows with and without a scheme.

**Fix.** A [shared check](../shared-payout-checks.md) objects to a number that contains the given code, or that starts with any code of its clearing system or of its currency's. It does not remove the code, because a retry must give the same message. The manual and the draft profile now put the code into `bank_code`. The ledger's rule is unchanged, since the user can override the check.

**Test.** `TestAccountNumberContainsNoBankCode`.
