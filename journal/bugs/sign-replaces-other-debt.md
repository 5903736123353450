# `custody sign` signed a replacement of another payee's payout

Status: fixed. Rank 2.

**Found by** a model that read the checks of payout files.

**How it showed.** In a test of the package, a row whose `replaces` named a payout with another beneficiary, account and amount was signed. A bank pays one member of a family, so one debt is then unpaid, and the other
can be paid twice. If the bank rejected the row, the decision table said that it was paid.

**Cause.** The row was checked only for what makes a bank reject it. The table did not ask which debt the named payout belongs to.

**Fix.** The row is not sent unless it has the first payout's beneficiary, or its account, or its amount and reference ([since removed](sign-replaces-equal-terms.md)). A replacement may correct any one of these. `--accept-value` overrides the check, and a row
that is already logged still gets its receipt. The table has a row for a rejection that names another debt's payout, since no check tells two debts to one payee apart.

**Cost.** A replacement that changes all three needs the option.

**Tests.** `TestReplacementOfAnotherPayeesPayoutIsNotSent` failed without the fix. `TestProcedures/ForeignMessagesLeaveEachDebtPaidOnce` in `test/e2e` follows the new row.
