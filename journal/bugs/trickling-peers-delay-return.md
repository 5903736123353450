# Two peers that trickle their responses delay a returning party by 0.9 s

Status: open. Rank 2.

**Found by** a model that [reviewed the catch-up](../review-prepared-votes.md), while it compared the replaced tests of ranges.

**How it shows.** Two faulty peers answer the probes first, and then send their responses slowly. Over TCP, with honest peers that answer in 30 ms, a range that no store has was returned after 1.02 s in three runs of three.
Beside two silent peers it took 0.23 s. A restart takes about 0.7 s without faults, so the sum would exceed the return bound after a short absence. That sum was not measured on real processes.

**Cause.** The first hedge by age follows after 300 ms, and the second after 600 ms more. Until [the fix for slow links](slow-link-catch-up.md), the mempool fetched a small backlog by digest, and the last range after six grace periods and its transfer time.
Those second requests were what filled a slow link.

**Options.** None was built, since each must be timed on the slow link, whose margin is under 10%.

| Option | Expected result |
|---|---|
| The second hedge waits no longer than the first. | 0.6 s instead of 0.9 s, with more copies on a congested link. |
| A short range goes to three peers at once, as a request for headers does. | It helps only a small backlog. |
| Hedge once a peer has sent more bytes than the range has, or while the whole link carries little. | It separates a trickling peer from congestion, and needs a count of bytes for each connection. |

**Test.** `TestTwoFaultyPeersDelayARangeByAtMostSevenGracePeriods` computes the same 1.02 s from the hedge delays.
