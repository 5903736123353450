# The decision table had no step, or a wrong one, for three foreign messages

Status: fixed. Rank 1.

**Found by** models that tested and read the decision table.

| Case | How it showed | Fix |
|---|---|---|
| A replacement's ID is logged with an opaque message whose text has the same `replaces`. | The bank refused that message, the table dropped `replaces`, and the debt was paid twice. | `replaces` is dropped only if `bank refuse` has printed the first payout's ID. |
| A thief's replacement pays the payee a smaller amount. | Neither a row nor the step after a failed refusal applied, so the remainder was never paid. | The bank confirms payee and amount, and the remainder gets a fresh ID. |
| The ID is taken under a key that is not granted, or its message is archived. | The first step needs a receipt, which `custody cancel` cannot get. | The receipt comes from a submitter with that key, or from sending the operator's copy of the message again. |

**Cause.** The table described a message by its text and its payee, not by what the ledger does with it, and assumed that its receipt can be read.

**Cost.** If no submitter has the key, five operators must grant it.

**Test.** `TestProcedures/ForeignMessagesLeaveEachDebtPaidOnce` in `test/e2e` follows the new steps, except for an archived message. The fixes are in the manual, so only its check of one error text fails without them.
