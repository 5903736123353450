# The refusal of late calls refused a promised load after faults

Status: fixed. Rank 2.

**Found by** a model that compared 521b5356 with the build before it on real processes. It was never released.

**How it showed.** Two gateways signed 10,000 payouts/s at a round trip of 300 ms, while changing pairs of parties were paused for 3 s. Up to 11,300 of 420,000 payouts were refused, against none before.
With fsyncs of 150 ms, up to 1,803 of 72,920 payouts in bursts were refused, also against none.

**Cause.** A stall that is shorter than a round did not count as one. The [deadline](../deadline-refusal.md) then found a late call, and began an overload, which refused every call that waited for 0.1 s.

**Fix.** The rule is removed. A load near the capacity after a brief stall looks like the start of an overload, and the rule had shown no gain on real processes.

**Cost.** The [overload from a cold start](overload-from-a-cold-start.md) is as slow as before. Some calls of a burst beside slow disks are late instead of refused.

**Not changed.** In the queue model, the older rule for overloads refuses some calls too: in bursts with commits of 0.9 s and delayed pings, and after stalls of 1 s at 91% of the capacity with commits of 1.2 s.

**Tests.** `TestBriefStallsOfDistantClientsCauseNoRefusal` had 328 refusals with the rule, and `TestBurstsBesideSlowDisksCauseNoRefusal` 1,936.
