# A first ledger paid a payout whose refusal had stopped

Status: fixed. Rank 2.

**Found by** a model that tested a risk that the reference mentioned.

**How it showed.** `refuse` stopped at an imported ID. The bank resolved the import, and the next file paid the payout before the refusal was repeated.

**Cause.** Only a successor recorded pending refusals.

**Fix.** Every ledger records them, and the error says to repeat the refusal. Until then, a run that would accept a payout of those families exits with 1.

**Test.** `TestFirstLedgerHoldsOnlyTheFamiliesOfAStoppedRefusal` in bank.
