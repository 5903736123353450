# Busy hosts made the window of a catch-up collapse

Status: fixed. Rank 2.

**Found by** the model that [traced a catch-up](../catch-up-speed.md).

**How it showed.** On shared cores the window stayed near 40 ranges, while neither the link nor the chain was full.

**Cause.** The window shrank whenever a range took longer than two round trips and 20 ms. A smaller window does not shorten the scheduling delays of busy hosts, so only the rate fell.

**Fix.** The margin is 100 ms, and the window may reach 256 ranges. A full link's queue is therefore 80 ms longer, and `TestWindowFillsTheLinkWithABoundedQueue` allows that.

**Test.** `TestWindowKeepsTheRateOnBusyHosts` fails with the old margin.
