# The runbook's steps for a request ID conflict paid three kinds of debt twice

Status: fixed. Rank 1.

**Found by** a model that followed the manual as a first-time reader.

**How it showed.** The bank's ledger accepted two payouts of one debt in each of these cases:

1. A second export gave a paid debt the ID of another row. Step 2 found that the logged payout paid another debt, and said to use a new ID.
2. A replacement was first sent without `replaces`, and then with it. Step 2 said to replace the logged payout, which is outside the paid family.
3. A thief had taken an ID for another payee, and the platform had signed a replacement of it. Step 4 said to use a new ID.

**Cause.** The steps proved only that the conflicting ID does not pay the debt, and said nothing of the debt's other IDs. The warning for the third case had moved into a section that this case does not reach.

**Fix.** One condition precedes all steps: the debt has no other payout that is signed or can still be. Step 2 permits a replacement only if both payouts have the same `replaces`, and otherwise has the banks refuse the logged one.
After exit code 3, `custody cancel` names the runbook, and no longer says to use a new ID. No program can enforce the condition, because a new ID has no link to its debt.

**Cost.** None.

**Test.** `TestProcedures/ConflictProcedurePaysEachDebtOnce` in `test/e2e` follows the steps with the real commands. With the earlier steps it reports all three double payments. It does not read the runbook's text.
