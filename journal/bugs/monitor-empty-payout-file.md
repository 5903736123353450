# An empty JSON Lines payout file hid a thief's payouts

Status: fixed. Rank 2.

**Found by** a model that tested the monitor.

**How it showed.** With a file of 0 bytes as `--expected`, the monitor raised `unverified` before and after a theft.

**Cause.** [The fix for a file without rows](monitor-header-only-payout-file.md) covered only CSV. JSON Lines has no header, and an empty file was taken for CSV without one.

**Fix.** For the monitor, an empty file has no rows. `cancel` and `reconcile` still refuse it, since a failed export would make every payout look stolen, and their error hides nothing.

**Cost.** With `--expected-ids` too, an unfinished export [then hid a theft](monitor-id-acceptance-final.md), which needed another fix.

**Test.** `TestMonitorReadsJSONLinesWithoutRows` in cmd/custody failed before the fix.
