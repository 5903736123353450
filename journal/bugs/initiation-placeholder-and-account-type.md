# A pain.001 file was signed for the bank `NOTPROVIDED`, or without its debtor's account type

Status: fixed. Rank 2.

**Found by** a model that tested ISO 20022 files and the clients.

**How it showed.** With `<BIC>NOTPROVIDED</BIC>` in `DbtrAgt`, the payouts were signed for a bank of that name. No ledger pays them or their replacements. A debtor's savings account was signed as a plain account number.

**Cause.** The placeholder has the form of a BIC. All of `DbtrAcct/Tp` counted as harmless.

**Fix.** The placeholder counts as no BIC, for either bank. Only a current account and the Swiss codes for advices are harmless types.

**Cost.** None.

**Test.** `TestInitiationIsRefusedWithItsCause` in `internal/payoutfile`.
