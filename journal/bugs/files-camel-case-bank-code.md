# A bank code under a camelCase name passed unchecked

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of payout files.

**How it showed.** A row with the account `12345678` and a column `bsbNumber` or `beneficiaryBic` was signed without its bank code.

**Cause.** One pattern made the name harmless, and another, which needed word separators, gave it the check that justified that.

**Fix.** For signing, the pattern that makes the name harmless also assigns the check. Files of expected payouts stay readable.

**Cost.** None.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused`.
