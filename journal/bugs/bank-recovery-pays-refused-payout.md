# The documented recovery paid a refused payout

Status: fixed. Rank 1.

**Found by** a model that tested the bank's procedures.

**How it showed.** A bank refused a payout, paid its debt under a fresh ID, widened its key list and then lost its ledger. On the successor, repeating the refusal stopped at an imported ID. The manual said to resolve the import as before, and that day's file had the refused payout too, so the debt was paid twice.

**Cause.** `refuse` needed a [resolved import](bank-imported-id-hides-family.md), and the `accept` that resolved it could pay in the same run.

**Fix.** A successor records the families of a refusal that has stopped, and pays no family from before its `init` until that is repeated.
The first attempt stopped `accept` wherever `refuse` would stop for the same families. A second tester got past it, because one stopped refusal stops all of its file. The next let a successor pay nothing beside an imported receipt, which stopped correct runs. The third held only the stopped families, and for ever. A third tester paid one from a second file of refusals (`TestStoppedRefusalHoldsThePayoutsOfLaterRefusals`), and blocked a valid replacement (`TestPaidMemberEndsAStoppedRefusal`). A fourth found that only the first paid family of a file was released (`TestOneRunEndsTheStoppedRefusalsOfAllPaidFamilies`), and a fifth that a released one hid the later lines (`TestFailedRefusalHidesNoPendingOne`).
A bank that never repeats its refusals is still not stopped: a refusal leaves no booked line.
We rejected counting a stopped refusal as finished, because later rejections would then permit a fresh ID although an imported replacement may be paid.

**Cost.** Two more kinds of record in the ledger's journal. On a successor, a stopped refusal ends only if it succeeds or finds a paid member.

**Test.** `TestSuccessorPaysNoPayoutThatItCannotRefuseYet` and `TestSuccessorPaysNothingWhileItResolvesItsImport` in `bank` failed before the fix.
