# A link to absent withheld receipts restored one, and the bank paid it

Status: fixed. Rank 2. No release had it.

**Found by** a model that tested the real programs.

**How it showed.** `withheld-receipts` was a link to a volume that was not mounted. A repeated `custody sign` restored a withheld payout of EUR 25,000, and the bank paid it instead of its correction.

**Cause.** Reading a link without a target gives the error of an absent directory, which means that nothing is withheld.

**Fix.** Only the absence of the name itself means that. An empty mount point in its place still does, since it equals a directory whose receipts were all released.

**Cost.** None.

**Test.** `TestLinkToAbsentWithheldReceiptsStopsTheRun` fails without the fix. With the tester's script, the bank now pays the correction.
