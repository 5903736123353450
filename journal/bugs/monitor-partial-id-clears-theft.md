# A half-written line of `--expected-ids` cleared a theft for good

Status: fixed. Rank 1.

**Found by** a model that tested the monitor on real processes.

**How it showed.** An export appended `payout-00001` and so on through a buffer of 4,096 bytes. When the file ended in `payout-0`, the alert for a thief's payout of that ID cleared, and never returned.

**Cause.** A last line counted without a line end, and a payout that was known stayed known.

**Fix.** The state keeps that line, its number and its payout. If the next read finds the line extended, the payout is unknown again.
Ignoring such a line would raise a false alarm for each file that an editor has saved without a last line end. Until the writer goes on, the two files are equal, so a single pass at that moment reports nothing.

**Cost.** One more record in `keys.json`.

**Test.** `TestStartOfALongerIDMakesNoPayoutKnown` in `internal/verify/monitor` failed before the fix.
