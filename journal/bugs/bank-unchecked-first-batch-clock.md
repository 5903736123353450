# A first batch without a quorum disabled the search for imported IDs

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of the ledger and the monitor.

**How it showed.** A bank's clock was an hour slow during `init`, and during a first batch with `--allow-without-quorum`. A later run paid the first payout of a replacement that was imported as an ID.

**Cause.** The first batch's time counted as proof that a later entry follows the import. But a run without a quorum checks no clock.

**Fix.** The proof is the first batch with no recorded override since the previous one.

**Cost.** None.

**Test.** `TestBatchWithoutQuorumDoesNotDateTheImport` in `bank` failed before the fix.
