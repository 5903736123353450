# `cancel --expected` took another form of an account for another payee

Status: fixed. Rank 1.

**Found by** a model that tested the clients. A backend signed accounts with full-width digits, with a BIC that has a digit, and as bank code and unpadded number without a separator. The records had the
plain digits or the IBAN. The command exited with 3, the runbook prescribed fresh IDs, and the ledger made 6 payments for 3 payouts.

**Cause.** The comparison applied no compatibility normalization, took the BIC for an account number, and needed a separator before the number. The runbook and the reconciliation page lacked the decision table's condition
that the logged payout does not name the payee.

**Fix.** Accounts are normalized with NFKC, a BIC is ignored, and the last five digits of either are searched in the other. A masked or damaged account, or one with digits of another script, proves nothing either; the same mistake was there.
Both pages now follow the table.

**Cost.** A thief's payout with the same amount needs the banks' answer if its account is damaged or shares five final digits.

**Test.** `TestLoggedPayoutPermitsOnlyASafeReissue`. Six of its seven new cases failed without the fix.
