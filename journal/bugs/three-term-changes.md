# Three term changes at the highest margin took over 2 s on a slow network

Status: fixed. Rank 2.

**Found by** the liveness simulation, at seed 430177, in one of 671,000 schedules.

**How it showed.** At a round trip of 90 ms, an envelope was not signed within 2 s. The seed fails at f731bf7, and no longer does, because the simulation now draws other numbers.

**Cause.** The trace shows the margin at its maximum of 400 ms, and a quorum that needs all five honest parties. One of them did not vote for block 7.4, which delayed it until the honest leader had been replaced.
The two faulty parties led the next terms, for 660 and 555 ms. The maximum allows for two faulty leaders in a row, but not for a third change before them.
A directed version takes 1,502 ms at a round trip of 30 ms, and 2,042 ms at 90 ms. With only the two faulty leaders it takes at most 1,086 ms at 30 ms, 1,594 ms at 90 ms and 1,842 ms at 120 ms.

An earlier run of a million seeds had one wait of 9.1 s, for an envelope sent while the quorum recovered from arbitrary faults. Its seed was not recorded, and I did not reproduce it.

| Attempt | Result |
|---|---|
| a maximum of 200 ms | 902 and 1,442 ms. But a submitter alone then ends terms at will: six cases of `TestReadyEnvelopesWithDifferentHoldersEndNoTerm` fail, since the extension for fetches has the same limit. |
| a maximum that falls as the round trip rises (not built) | The measured round trip also rises with a slow disk or host. It would shorten the timeout for a [starved cluster](starved-cluster.md), which is the commoner and longer failure. |

**Fix.** [The margin now decays](../quorum-response-time.md), by half in 4 s, where it stayed at 400 ms for a minute. Replaced leaders raise it to at most 350 ms while blocks are finalized, and the extension
for fetches has its own limit. The directed version takes 1,276 ms at a round trip of 30 ms and 1,818 ms at 90 ms.

**Cost.** A quorum that is really slow now gets a longer timeout than before, and so does a faulty leader during that time and for some seconds afterwards.

**Test.** `TestThreeTermChangesAtHighestMarginKeepPromisedLatency` requires the promise at both round trips, from the highest state that replaced leaders can leave behind.
