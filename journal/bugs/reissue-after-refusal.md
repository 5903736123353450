# The decision table paid twice, or never, after a refusal of a taken ID

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of `custody cancel`.

**How it showed.** A thief took the ID of a paid payout's replacement, with another bank. That bank refused it, the table then dropped `replaces`, and the first bank paid again. With another amount
instead, the table kept `replaces` after the first bank had refused the family, so nothing was ever paid. Both rows came from [an earlier fix](files-cancel-accepts-dropped-replaces.md), and were never released.

**Cause.** Two rows each had half of one rule: a refusal covers a family, but only at the bank that makes it.

**Fix.** Both rows lead to one procedure. It drops `replaces` only after the first payout's own bank has refused the family, and says what to do if a bank cannot refuse.

**Cost.** None.

**Test.** The cases `paid-here` and `unpaid-here` of `TestProcedures/ReissueTablePaysEachDebtOnce` in `test/e2e` follow the new steps. The fix is in the manual, so no test fails without it.
