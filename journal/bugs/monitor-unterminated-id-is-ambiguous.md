# A replaced ID file without a last line end could be misread

Status: fixed. Rank 2.

**Found by** a model that tested the [fix for half-written lines](monitor-partial-id-clears-theft.md).

**How it showed.** `--expected-ids` had `request_id`, `order-8` and `order-9`, with no last line end. The next export had `request_id`, `order-89` and `order-90`. The monitor then reported `order-9`, and named no cause. Where the two files shared no ID, it decided the other way, and missed a theft under a half-written ID.

**Cause.** The same reads result whether `order-9` is whole, or is the start of `order-90` and a thief's ID. We had tried four rules that told these apart by the next version of the file, and testers broke each in one direction.

**Fix.** A last ID without a line end makes no payout known. If that payout is logged, its alert names the line and the remedy, and clears once the line is ended. The comparison of versions and its saved record are deleted.
We rejected counting the ID until a later read lacks it, because a writer that has died then hides the theft for as long as the file stays. Refusing the file would raise an alert during each buffered append.

A tester found that the alert lost its cause once the next export replaced the file. With `--expected-ids`, each such alert now names that possible cause (`TestAlertNamesTheLineEndAfterTheNextExport`).

**Cost.** An export without a last line end raises an alert for its last payout, where 97c0637 raised none. No rule that misses no theft can avoid that.

**Test.** `TestStartOfALongerIDMakesNoPayoutKnown` and `TestAlertNamesTheMissingLineEndAndClearsWithIt` in `internal/verify/monitor` failed before the fix. The first has the cases of `TestLongerIDOnAnotherLineRevokesAnUnterminatedOne`. They replace `TestNextDaysIDsDoNotRevokeAnUnterminatedOne` and the expected failure, which both required no alert for the ambiguous input.
