# The runbook for a stolen key paid twice

Status: fixed. Rank 1.

Found by a model that tested the bank's ledger. A thief signed under the platform's next ID. `reconcile` listed that ID as `void_payout`, so the
platform replaced it in step 4. In step 5 `cancel` showed the conflict, and the platform gave it a fresh ID too. The bank paid both.

**Cause.** Without a receipt, `reconcile` knows only the ID, but reported the entry as it reports the platform's own. The runbook reissued before it
compared.

**Fix.** A void entry with an expected ID and no receipt is now `uncompared_void_payout`. The runbook compares first and then reissues each payout in
one way. The table forbids a fresh ID once a replacement is signed.

**Options and wrong guesses.** `custody sign` cannot refuse a replacement of a thief's payout, because a legitimate replacement may correct the
account and the text. Reordering the runbook alone would have left the misleading record for programs. Run against the old code, the test also showed
the opposite error: a debt whose ID the thief took and was paid for was never paid.

**Cost.** A program that reads the report must know the new kind.

**Test.** `TestStolenKeyProcedurePaysEachDebtOnce` follows the steps for eight debts with a real cluster and ledger;
`TestVoidEntryWithoutReceiptIsNotReportedAsOwn`.
