# Two peers that trickle their responses delay a returning party by 0.9 s

Status: fixed. Rank 2.

**Found by** a model that [reviewed the catch-up](../review-prepared-votes.md), while it compared the replaced tests of ranges.

**How it shows.** Two faulty peers answer the probes first, and then send their responses slowly. Over TCP, with honest peers that answer in 30 ms, a range that no store has was returned after 1.02 s in three runs of three.
Beside two silent peers it took 0.23 s. A restart takes about 0.7 s without faults, so the sum would exceed the return bound after a short absence. That sum was not measured on real processes.

**Cause.** The first hedge by age follows after 300 ms, and the second after 600 ms more. Until [the fix for slow links](slow-link-catch-up.md), the mempool fetched a small backlog by digest, and the last range after six grace periods and its transfer time.
Those second requests were what filled a slow link.

**Fix.** While the third-lowest estimate is below 100 ms, the own link is not congested. The first two peers of a range then get three times that estimate and 20 ms each, and together one transfer time of the range at 12 Mbit/s.
The deadline depends on the requested size and not on the received bytes, which a faulty peer chooses. No hedge comes later than before.

| Option | Computed time of a range at 30 ms | Result |
|---|--:|---|
| before | 1.02 s | |
| The second hedge waits no longer than the first. | 0.72 s | Not built, since the test's limit is 0.35 s. |
| A short range goes to three peers at once. | | Not built, since it always fetches copies. |
| Hedge while the whole link carries little. | | Not built, since a faulty peer can send padding. |
| The fix at every estimate | as the fix | Not kept. In two of four runs on the slow link, it asked a third peer earlier than the old rule. |
| the fix | 0.34 s for a tiny range, 0.515 s for 256 KiB | |

**Cost.** These are the stalls in milliseconds, from alternating runs on four shared cores with a trace of each hedge.

| Benchmark | Old | New |
|---|---|---|
| limited links; the limit is 3,909 | 3,568, 3,596, 3,602, 3,588, 3,606, 3,642, 3,549, 3,522 | 3,593, 3,650, 3,773, 3,553, **4,566**, 3,569, 3,590, 3,558 |
| a restarted pair; the limit is 1,167 | 942, 801, 904 | 852, 830, 939 |

Both medians on the limited links are 3,592 ms. The new rule caused no hedge in those runs. In the run that failed, all eight hedges came at estimates of at least 177 ms, where the rule does not apply, and one party fetched 4.1 MB instead of 3.3.
At a load average above 300, the old build and the variant that was not kept each missed the restart's limit in two of three runs, without a hedge.

**What stays.** The older rules hedge 3 to 12 requests in each run on the slow link, in both builds. At a round trip of 100 ms or more, the hedges are unchanged.
Two trickling peers still add about 0.4 s to a full range, so a restart that takes over 0.77 s without them would miss the return bound. That sum was not measured on real processes.

**Test.** `TestTwoFaultyPeersDelayARangeByAtMostSevenGracePeriods` computes the time of a range without a transfer time, and failed with 1.02 s before the fix.
`TestHedgesAllowOneTransferTimeForTwoFaultyPeers` covers larger ranges, and `TestCongestedLinkKeepsTheLongerSecondHedgeDelay` the congested link.
