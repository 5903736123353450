# A replacement got `unavailable` in a stall of 2 s

Status: fixed. Rank 2.

**Found by** a model that tested the gateway on real processes.

**How it showed.** One gateway got 2,000 payouts/s at `/v1/payouts`, of which 10% were replacements. Three parties were paused twice for 2 s. Of 34,000 payouts, 202 got `unavailable` after under 3 s, although a call may wait for 7 s in a stall.

**Cause.** The gateway stopped a call's lookups after 1.5 s without progress, and after 4.5 s in any case. The first limit was meant for an archive that does not answer, but the gateway could not tell that from a stall.

**Fix.** The SDK reports a lookup that waits for an archive: three parties have named it as old and five have then answered pings for a second, or the party that was asked lacks its message. The 1.5 s apply only while the call has such a lookup in progress.
Other lookups wait until 2 s before the call's deadline. None starts after half of the call's time, so a very large call keeps as much time for sending as before.

**What lost.** A limit in proportion to the duration of the call's first round misses a stall that begins just after that round, as 7 of the 202 failures did. The time since the client's last answer also grows at an idle gateway whose archive hangs. Neither was built.
The first version reported an old lookup at once. But in a stall the parties also name an entry that they have, if it is more than a day old.

**Results.** The same run had no failure. Its worst p99 of 3 s was 2.62 s, against 2.77 s. A second run had none either, nor had one with stalls of 5 s.
With all seven archives unreadable, a new payout beside the replacement of an archived one still had its receipt after 1.5 s.

**Cost.** The receipts of a call now wait for its lookups for as long as a stall lasts, up to 7 s. If the first payout is more than a day old, and the log stalls while five parties answer pings, the limit of 1.5 s still applies.

**Tests.** `TestLookupsOfPayoutsWaitForTheEndOfAStall`, `TestLookupInALongStallLeavesTimeForTheCheckedPayouts`, `TestOnlyALookupThatWaitsForAnArchiveReportsIt` and `TestLookupOfAnOldIDReportsNoWaitForAnArchiveInAStall` failed without the fix.
