# A half-written line of `--expected-ids` cleared a theft for good

Status: fixed. Rank 1.

**Found by** a model that tested the monitor on real processes.

**How it showed.** An export appended `payout-00001` and so on through a buffer of 4,096 bytes. When the file ended in `payout-0`, the alert for a thief's payout of that ID cleared, and never returned.

**Cause.** A last line counted without a line end, and a payout that was known stayed known.

**Fix.** The state keeps that ID and its payout. If the next read finds only a longer ID with that start, the payout is unknown again. The first version looked at the same line number only, and a second tester moved the line. The next took any line, so a third tester's `order-90` revoked the previous day's `order-9` (`TestNextDaysIDsDoNotRevokeAnUnterminatedOne`). Requiring the same predecessor failed when a fourth removed that. Now the longer ID must be the first, or the file must still have its first or the preceding ID. A file that is wholly replaced between two reads cannot be told from the next day's.
Ignoring such a line would raise a false alarm for each file that an editor has saved without a last line end. Until the writer goes on, the two files are equal, so a single pass at that moment reports nothing.
This mechanism was [later deleted](monitor-unterminated-id-is-ambiguous.md), and such a line no longer counts.

**Cost.** One more record in `keys.json`. If a file that ended in `payout-1` without a line end is replaced by one that starts with `payout-10`, the alert is false, until `payout-1` is listed again.

**Test.** `TestStartOfALongerIDMakesNoPayoutKnown` and `TestLongerIDOnAnotherLineRevokesAnUnterminatedOne` in `internal/verify/monitor` failed before the fix.
