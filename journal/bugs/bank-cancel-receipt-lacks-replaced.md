# The bank rejects the receipt that `custody cancel` prints for a replacement

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** The runbook says to use that receipt, but it lacked the field `replaced`.

**Cause.** Only the path for private payouts fetched a whole receipt.

**Fix.** The command looks up and verifies the first payout. If no party supplies it, the command says that the field is missing.

**Test.** `TestReceiptOfAReplacementGetsItsFirstPayout`.
