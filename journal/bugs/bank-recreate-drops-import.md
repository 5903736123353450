# A recreated ledger paid its first import again

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** A bank lost its ledger, and created a new one from the batch lines that it had booked, as documented. An overlapping file then paid a payout from before the first ledger again.

**Cause.** The imported IDs are in no batch, so the booked lines lack them. No document said to keep the `--paid` file, and `init` could not notice the gap.

**Fix.** A successor is created by the first ledger's own `init` command, with `--booked` and `--last-batch` added. `init` still demands `--paid` or `--no-earlier-payments`, so the booked lines alone are refused. `--booked` takes only messages, since bare IDs would lose the families.
`init` [refuses the old procedure](bank-old-recovery-steps-pay-twice.md), with a message that names the new one.

| Option | Why not |
|---|---|
| Let `--paid` be repeated. | Nothing would ask for the first file. |
| List the import as a batch. | The payment system would pay it. |

**Wrong guess.** An empty `--booked` file was simply refused. The seeded model then found a bank that had booked only the empty batch of a refusal. The message now names a line that states this.

**Cost.** A bank must keep its `--paid` file. Nothing can check that an export of booked lines is complete.

**Tests.** `TestSuccessorKeepsImportAndBatchNumbers` and `TestModel` in bank, and `TestBankProceduresPayEachDebtOnce` in test/membership.
