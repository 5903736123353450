# A cut bank or payee in the last cell was signed

Status: fixed. Rank 2.

**Found by** a model that read the checks of payout files.

**How it showed.** In a test of the package, a file that ended in `BANKDE` for `BANKDEFF` passed. No bank takes that payout or its replacements. `Merchant 1` for `Merchant 12` passed in a row without an account, where only the name identifies the payee. But a whole file that ended in an empty `notes` cell was refused.

**Cause.** The [check for a missing line end](control-total-hides-cut-cell.md) took every text for whole, and every unknown column for a possible hold.

**Fix.** Each last cell is decided by the effect of a cut.

| Last cell | Effect of a cut | Rule |
|---|---|---|
| `executing_bank` | No bank pays, until all have refused it. | It must be the previous row's, or a whole BIC that is not the start of the previous row's. |
| beneficiary without an account | another payee | refused |
| beneficiary beside an account, reference | The right bank pays the right account once. The whole row then conflicts, and `cancel --expected` permits no fresh ID. | accepted; the standard header ends in `reference` |
| empty, in a column that looks like a field, a status or a unit | a lost hold or restriction | refused |
| empty, in any other column that is empty in every row | the loss of the column's only value | accepted |

We rejected refusing every bank, since ordinary exports end in a BIC. So a branch's BIC that is cut after exactly eight characters passes, unless the previous row has it. It then names the same bank's head office.

**Cost.** Such a file needs a line end. A cut just before the only value of an unknown column is no longer detected.

**Test.** `TestLastCellThatSelectsThePayeeOrTheBankNeedsALineEnd` in `internal/payoutfile` failed in both directions before the fix.
