# `cancel --expected` took an entry without `replaces` for the platform's own

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of payout files.

**How it showed.** The row was a replacement, and the entry under its ID lacked `replaces`. The command exited with 2, the runbook recalled nothing, and the
reissue named the first ID. The entry was a family of its own, so the bank paid both.

**Cause.** An earlier fix let a logged message omit any optional field. `replaces` is not like the others: it decides the family in which a replacement is safe.

**Fix.** `ComparePayouts` derives the answer from what each advice needs. Exit code 2 advises a replacement, so the entry must have the row's key, family, bank,
payee, amount and text; only `pay_by`, a missing account or bank, and the form of the bank's name may differ. Exit code 3 advises a fresh ID, so the entry must be
unable to pay the payee. Everything else exits with 1, and the decision table has a row for it: the banks refuse the logged payout first.
Exit code 3 for a missing `replaces` was rejected, since the fresh ID keeps `replaces` and is paid beside the entry.

**Cost.** A thief who logs the real payee under a taken ID causes a question to the banks.

**Test.** `TestLoggedPayoutPermitsOnlyASafeReissue`, and the case `other-family` of `TestProcedures/ReissueTablePaysEachDebtOnce`.

**Another amount.** The first version of this fix also gave 1 for the same payee with another amount. That changed a documented exit code and a test of the release, for a payout that
is provably another one. It gives 3 again, and the message and the decision table say that a payment to the same payee counts towards the debt.
