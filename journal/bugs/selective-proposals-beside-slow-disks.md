# Two leaders that propose to three parties beside slow disks take over 2 s to replace

Status: open. Rank 2.

**Found by** the model that fixed [leaders that propose nothing](faulty-leaders-beside-slow-disks.md), when it looked for the best remaining attack.

**How it shows.** The leader and its successor send their proposals to three honest parties, cast no vote and never ask for a later term. The table has the simulated p99 in ms of the 10 s from the onset,
at a round trip of 30 ms and with blocks of version 5. The figures before [that fix](../proposals-ahead-of-the-disk.md) are in parentheses. It was not run on real processes.

| An fsync takes, ms | One slow disk | Three | Five |
|--:|--:|--:|--:|
| 50 | 646 (546) | 1,046 (976) | 1,088 (1,118) |
| 100 | 1,117 (822) | 1,778 (1,880) | 1,878 (1,942) |
| 150 | 1,313 (991) | **2,476** (2,554) | **2,458** (2,778) |
| 200 | 1,736 (1,313) | **3,249** (3,191) | **3,581** (3,652) |

If the faulty parties do ask for later terms, one slow disk at 200 ms gives 2.3 s (2.5 s). They then hide that disk from the timeouts, and honest leaders are replaced too.

**Cause.** The two parties without a proposal suspect the leader at once, but two suspicions could be the faulty parties' own. The other three wait for the notarization, whose timeout must allow for slow disks.

**Options.** None was built. Voters could relay their proposals to a peer that suspects the leader, and three equal copies would let it vote. A leader could then send those two another block instead.
To expose that, the early proposal needs a signature that is no vote, and a party must pass on two such signatures as a proof. An honest leader that restarts can produce such a proof too, so it may only end the term.

**Test.** `TestSelectiveProposalsBesideSlowDisksKeepPromisedLatency` requires the promise with one disk at 200 ms and with three at 100 ms. It is an expected failure with three at 200 ms.
