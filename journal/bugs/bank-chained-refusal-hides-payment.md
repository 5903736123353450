# A rejection reported a refusal, although the debt was paid

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the ledger and the monitor.

**How it showed.** A payout named a replacement in `replaces`, and the debt's first payout was paid. The bank refused that payout. Its rejection then spoke of a refused family and named no payment, so the platform reissued the debt under a fresh ID.

**Cause.** The ledger took `replaces` for the first payout's ID, even where `replaced` proved otherwise.

**Fix.** Such a rejection names the paid members of the real family, and no refusal. A line without `replaced` does not show its family, so the decision table now requires the refusal of the debt's first payout.

**Cost.** None.

**Test.** `TestRejectionOfAChainedReplacementDescribesItsRealFamily` in `bank` failed before the fix.
