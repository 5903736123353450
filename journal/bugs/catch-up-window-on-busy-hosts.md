# Busy hosts made the window of a catch-up collapse

Status: fixed. Rank 2.

**Found by** the model that [traced a catch-up](../catch-up-speed.md).

**How it showed.** On shared cores the window stayed near 40 ranges, while neither the link nor the chain was full.

**Cause.** The window shrank whenever a range took longer than two round trips and 20 ms. A smaller window does not shorten the scheduling delays of busy hosts, so only the rate fell.

**First fix.** The margin became 100 ms, and the window may reach 256 ranges. A full link's queue was therefore 80 ms longer, and the limit of `TestWindowFillsTheLinkWithABoundedQueue` was raised for that. A review of the changed tests objected.

**Fix.** The margin is 20 ms again, plus the hosts' [measured delay](../catch-up-window.md#busy-hosts). Ranges that have arrived and wait for a core do not count against the window. The test has its earlier limit.

**Tests.** `TestWindowKeepsTheRateOnBusyHosts` fails with a fixed margin of 20 ms, and `TestWindowFillsTheLinkWithABoundedQueue` with one of 100 ms. The first now also delays the probes, as a busy host does.
`TestProbesBehindRangesDoNotWidenTheWindow` and `TestRangesThatWaitForACoreLeaveTheWindowOpen` cover the two measurements.
