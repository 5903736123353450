# A rejection omitted the debt's own replacement if that was imported as an ID

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the ledger and the monitor.

**How it showed.** The import had a thief's replacement as a message, and the platform's as an ID. A further replacement was rejected with only the thief's named, so the debt was paid again under a fresh ID.

**Cause.** Only a payment or a refusal started the [search for imported IDs](bank-imported-id-hides-family.md).

**Fix.** A rejection in a family with an imported replacement starts it too.

**Cost.** Until the import is resolved, such a run can exit with 1.

**Test.** `TestRejectionThatMayOmitAnImportedReplacementStopsTheRun` in `bank` failed before the fix.
