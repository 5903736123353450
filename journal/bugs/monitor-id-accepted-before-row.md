# A listed ID hid a thief's payout while its row was not yet read

Status: fixed. Rank 1.

**Found by** a model that tested the monitor.

**How it showed.** The monitor had `--expected` and `--expected-ids`. The merchant appended two rows, of which one was invalid, and their IDs. A thief signed the valid row's ID with another amount. The monitor listed it as known, and raised no alert after the file was corrected.

**Cause.** An ID without a row made the entry known at once and for good, although the row may only have been unread. That also happened without any error, if the ID was appended or read first.

**Fix.** Such an entry stays pending until the payout file has been read without an error after the grace period. That [was not sufficient](monitor-id-acceptance-final.md).

**Cost.** With both options, a payout that has only its ID is listed after `--grace`, and `--once` waits for that. That also delayed the report of a fork, so the wait now ends if there is one (`TestSinglePassReportsForkWithoutWaitingForTheGracePeriod`).

**Test.** `TestListedIDWaitsForItsRow` in internal/verify/monitor failed in both cases before the fix.
