# A row that came after its receipt was removed raised a false `unknown_payout`

Status: fixed. Rank 2.

**Found by** the model that [weighed a store of facts](../monitor-facts.md) for the monitor.

**How it showed.** With `--expected` and `--expected-ids`, a payout was known by its ID. Its receipt left the receipts file, its row appeared, and the monitor reported it as unknown.

**Cause.** The row was compared only with the current receipts file.

**Fix.** The monitor retains the message hash of each receipt whose payout is pending, unknown or uncompared, and compares a row with it. A retained hash alone makes no payout known.
The hashes are in the new `outcomes.json`. A new version of `keys.json` would have stopped a monitor that is rolled back to the fourth version.

**Cost.** About 110 bytes on disk for each such payout with a 36-byte ID. The file is written only if it has changed.

**Test.** `TestLateRowIsComparedWithAReceiptThatHasLeftItsFile`.
