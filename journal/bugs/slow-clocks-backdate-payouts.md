# Five slow clocks could backdate a payout

Status: fixed. Rank 1. No release had it.

**Found by** a model that tested 95d2c02, the attempt to end [the halt after a future block](core-future-block-time-halts.md).

**How it showed.** After 26 idle hours, the clocks of five replicas and the submitter stepped back by 25 hours. A payout got that time, so after the correction its daily limit was spent again.
A void from ten minutes before the payout missed it too, also with a step of one hour. It showed in 3 of 3 runs. The parent commit answered 503.

**Cause.** That commit let block time return to the clocks, as far as the last block with an envelope. A parent from the future and a slow clock look the same.

**Fix.** The commit is reverted.

**Cost.** The halt is back.

**Test.** `TestSlowClockNotarizesNoEarlierTime` failed before the revert.
