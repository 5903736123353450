# The monitor forgot a payout before its row arrived

Status: fixed. Rank 1.

**Found by** a model that followed up the limits which the manual admitted.

**How it showed.** EUR 90,000 was signed under an expected ID. Its row, with EUR 10, arrived after 115,000 later payouts. The monitor printed `ok` and exited with 0.

**Cause.** Payouts that were known only by their ID waited for their rows in a list in `keys.json`, which was cut to the newest 100,000 without an alert.

**Fix.** Nothing is dropped. Beyond 20,000, such payouts move to immutable files of 10,000, with the hashes of their receipts. Memory keeps 8 bytes for each, and a file is read again only if a row has one of its IDs.
A payout took 259 bytes of disk in the test, with a short ID and no receipt, which makes about 400 with a UUID and a receipt's hash. `keys.json` has version 3 while it lists such files, and the previous release then refuses it.
The conversion of a version 1 state had the same cut, and now reads the whole chain. What an earlier release has dropped stays uncompared until `keys.json` is deleted. The upgraded monitor raises `unverified` for one run if that release's list is full (`TestUpgradedMonitorReportsAFullListOfUncomparedPayouts`). A list that has shrunk again shows no trace of the cut. [The decision](../signed-answers-for-readers.md#rows-that-arrive-late) has the alternatives.

**Test.** `TestRowIsComparedAfterAnyNumberOfLaterPayouts`, which includes a crash and a receipt that has left its file, `TestDamagedOrMissingSegmentStopsTheMonitor` and `TestRecheckReadsTheWholeChain`. They replace two tests that asserted the cut.
