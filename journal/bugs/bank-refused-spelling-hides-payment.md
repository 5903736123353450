# A rejection called a paid payout refused

Status: fixed. Rank 1.

**Found by** a model that upgraded a ledger that had paid one spelling of a UUID and refused another.

**How it showed.** The rejection of a replacement said that the bank had refused the paid ID, and did not mention the payment. The runbook then leads to a new ID.

**Cause.** An old refusal covers every spelling now, and the ledger reported a refusal before it looked for paid members.

**Fix.** Paid members come first, and a refusal names the spelling that was refused. The rejection of a refused family costs a few more index lookups.

**Test.** `TestRefusedSpellingHidesNoPayment` in bank.
