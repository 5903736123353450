# A rejection named only one of several paid members

Status: fixed. Rank 1.

**Found by** a model that tested the decision table.

**How it showed.** A bank had imported a payout, and another debt's payout whose `replaces` named it by mistake. The rejection of a replacement named only the latter, so the table prescribed a fresh ID, and the first debt was paid twice.

**Cause.** The ledger stopped at the first member without a return. Only an import can have several.

**Fix.** `accept` and `refuse` name each, and a paid payout of the debt takes precedence in the table.

**Cost.** None.

**Test.** `TestRejectionNamesEachPaidMember` in bank failed without the fix.
