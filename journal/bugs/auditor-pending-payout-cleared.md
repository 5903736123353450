# A restart with an unreadable payout file cleared a thief's payout

Status: fixed. Rank 1.

**Found by** a model that tested the monitor as a merchant.

**How it showed.** A thief signed one of the merchant's IDs with another message, and the merchant fetched its receipt. The monitor restarted within the grace period, while the payout file
had an invalid row. It listed the entry as known, and never compared it again.

**Cause.** The rule for a known payout followed from which maps were not nil. After a failed first read only the receipts existed, so a receipt alone sufficed. The clearing of
unknown payouts was guarded against that, and the resolution of pending ones was not.

**Fix.** No entry is resolved until one reload has read every configured file. `--once` stops waiting for pending entries in that state, and reports `unverified`.

**Options.** Choosing the rule from the configured paths alone would have made every pending entry unknown during the error, which is a false alarm.

**Cost.** None.

**Test.** `TestPendingEntryIsNotMatchedBeforeFilesAreRead` in internal/verify/monitor.
