# The documented recovery paid a refused payout

Status: fixed. Rank 1.

**Found by** a model that tested the bank's procedures.

**How it showed.** A bank refused a payout, paid its debt under a fresh ID, widened its key list and then lost its ledger. On the successor, repeating the refusal stopped at an imported ID. The manual said to resolve the import as before, and that day's file had the refused payout too, so the debt was paid twice.

**Cause.** `refuse` needed a [resolved import](bank-imported-id-hides-family.md), and the `accept` that resolved it could pay in the same run.

**Fix.** On a successor, `accept` stops wherever `refuse` would. So the import is resolved by a run that pays no such payout, and the error says to repeat the refusals next. A bank that omits that step is still not stopped: a refusal leaves no booked line.
We rejected recording a refusal that has stopped, because later rejections would then permit a fresh ID although an imported replacement may be paid.

**Cost.** A successor with imported IDs can need one more run, and searches the log twice until they are resolved.

**Test.** `TestSuccessorPaysNoPayoutThatItCannotRefuseYet` in `bank` failed before the fix.
