# A proxy could hide an imported replacement from a bank

Status: fixed. Rank 1.

**Found by** a model that read the callers of `FetchHeads` after the [same bug in the monitor](monitor-trusts-unsigned-lists.md). It was not reproduced on real processes.

**Cause.** Before a ledger pays a payout from before its import, it searches the key's chain for an imported ID that may replace that payout. The search started at the head that three parties reported, without a signature.
A proxy in front of parties with plain HTTP could lower that head, and the bank would then pay both the replacement and its first payout.

**Fix.** The ledger uses only signed heads. So does the dry run's search for absent derived keys.

**Cost.** Parties of the fourth version sign no heads, so such a run then exits with 1 and decides nothing, until they are upgraded or the bank resolves its import. The monitor scans the log in that case.
We did not add that scan here, since resolving the import takes one command.

**Test.** `TestSearchForImportedReplacementsNeedsSignedHeads`.
