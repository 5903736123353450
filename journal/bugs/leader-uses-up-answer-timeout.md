# A faulty leader could have honest dealers excluded

Status: fixed. Rank 2.

**Found by** a model that read the ceremonies' timeouts. It has been shown only on the state machine.

**How it showed.** A leader logs a false complaint in a block that is 5 s behind the voters' clocks, and makes its next block 5 s ahead. The dealer's 10 s have then passed, and the log names it as excluded.
Three such exclusions restart the ceremony, which doubles the timeout. So the attack gave false blame and one restart, but no halt and no key: a selection still needs five dealers.

**Cause.** The timeout is in block time, and was no longer than the range that voters accept.

**Fix.** From block version 6 on, the deadline is 10 s later. That is the whole range: with two faulty voters a block needs three of five honest ones, so it is within 5 s of their median clock.

The same step can end the other timeouts early, which I left. The selection then omits the last two dealings, without blame, as it does for two slow dealers. A stall keeps 20 of its 30 s.
The 400 ms before an epoch's switch only shorten a pause.

**Cost.** A dealer that never answers delays its ceremony by 20 s instead of 10 s.

**Test.** `TestLeaderCannotUseUpAnswerTimeout`.
