# A bank could not record that it will never pay

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** A payout named the wrong bank, which rejected it and confirmed that it would never pay. The platform reissued it under a fresh ID. The key later moved to that bank, and an overlapping file paid the old receipt too.

**Cause.** The decision table relied on a promise that the ledger had no record for.

**Fix.** `custody bank refuse` bars the families of some receipts for ever, and fails if a member is accepted and has no return. It takes receipts, not IDs: a mistyped ID would bar nothing, and a replacement's ID does not name its family.
It commits with an empty batch, so once that is booked, `--last-batch` stops every backup that lacks the refusal.

Letting `bank return` take an ID that was never accepted would need no command. But a return permits a replacement, which a refusal must not, and typing errors would pass.

**Cost.** A payment system must book an empty batch. A successor of a lost ledger needs each refusal again.

**Tests.** `TestRules/RefusedFamilyIsNeverPaid`, `TestCrashAtEverySyncLosesAndRepeatsNothing` and `TestModel` in bank.
