# No ledger could pay a correct account that looks damaged

Status: fixed. Rank 2.

**Found by** a model that tested the ledger's account check, before its release.

**How it showed.** For the accounts `SE1234567` and `$johndoe`, and for the Hungarian `11773016-11111018` in USD, `custody sign` advised `--accept-value` and then accepted the row. Every ledger rejected the payout,
and each replacement to that account. The ledger of `9c60989` had paid all three, and its file reader had taken the last without an option.

**Cause.** The reader and the ledger share a check that guesses, but only the reader had an override.

**Fix.** `custody bank accept --accept-account` exempts an account, and the errors of both commands name it. The bank decides, since only it knows which accounts it can pay.
A mark in the message would instead have let the payer switch off the bank's check. The journal does not keep the option, so a restored ledger can only reject more.

**Test.** `TestCorrectAccountThatLooksDamagedCanBePaid`.
