# The return of a duplicate freed a payout that stayed paid

Status: fixed. Rank 1.

**Found by** a model that read the external code sets of ISO 20022.

**How it showed.** A payout was executed twice, and one copy came back with the reason `AM05` or `DUPL`. The ledger recorded the return, and paid a replacement.

**Cause.** The reader skipped `RtrRsnInf`.

**Fix.** A code or text that implies a second copy refuses the file, whether the transaction or its group has it. A recall, `FOCR`, is among them, so the bank records each recall by its request ID.

**Test.** `TestReturnOfADuplicateIsRefused` in bank.
