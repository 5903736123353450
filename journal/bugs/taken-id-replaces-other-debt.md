# The steps for a taken ID could leave two debts unpaid

Status: fixed. Rank 2.

**Found by** a model that tested [the new steps](reissue-after-refusal.md), which were never released.

**How it showed.** The payout under a taken ID named another debt's payout in `replaces`. If that one was paid, the steps counted its payment for this debt too. If not, they refused its family, and no row reissued it.

**Cause.** The steps assumed that the logged payout's family belongs to this debt, and that every error of `bank refuse` means a payment.

**Fix.** They have the other debt's payout accepted first, and tell the cases apart by the payment that the error names. The table has a row for a refused family.

**Cost.** None.

**Test.** The case `foreign-family` of `TestProcedures/ReissueTablePaysEachDebtOnce`. The fix is in the manual, so no test fails without it.
