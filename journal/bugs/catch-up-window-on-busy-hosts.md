# Hosts that become busy during a catch-up make its window collapse

Status: open. Rank 2.

**Found by** the model that [traced a catch-up](../catch-up-speed.md).

**How it showed.** On shared cores the window stayed near 40 ranges, while neither the link nor the chain was full.

**Cause.** The window shrank whenever a range took longer than two round trips and 20 ms. A smaller window does not shorten the scheduling delays of busy hosts, so only the rate fell.

**First fix.** The margin became 100 ms, and the window may reach 256 ranges. A full link's queue was therefore 80 ms longer, and the limit of `TestWindowFillsTheLinkWithABoundedQueue` was raised for that. A review of the changed tests objected.

**Partial fix.** The margin is 20 ms again, plus the hosts' [measured delay](../catch-up-window.md#busy-hosts). Ranges that have arrived and wait for a core do not count against the window. The test has its earlier limit.

**Tests.** `TestWindowKeepsTheRateOnBusyHosts` fails with a fixed margin of 20 ms, and `TestWindowFillsTheLinkWithABoundedQueue` with one of 100 ms. The first now also delays the probes, as a busy host does.
`TestProbesBehindRangesDoNotWidenTheWindow` and `TestRangesThatWaitForACoreLeaveTheWindowOpen` cover the two measurements.
`TestFetchAfterAnIdleTimeProbesTheHostsDelay` and `TestHostDelayWidensTheWindowByAtMost80Milliseconds` cover the probes and their limit.

**What remains.** A model that [checked the changed test](../review-changed-tests.md#the-probes-the-stale-envelope-and-the-largest-batch) ran its earlier form, in which only the ranges are delayed. The link's utilization is then 0.36, as with the fixed margin of de5420b3.
A later probe waits behind the ranges, so it cannot tell a busy host from a full link, and a larger margin lengthens a full link's queue. `TestWindowKeepsTheRateOnHostsThatBecomeBusyAfterTheProbes` is that earlier form, as an expected failure.
