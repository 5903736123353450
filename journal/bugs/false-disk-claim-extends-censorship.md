# Two leaders that claimed a slow disk stopped all payouts for 1.2 s

Status: fixed. Rank 2.

**Found by** a model that tested [the relayed proposals](../relayed-proposals.md) on real processes. That change had caused it.

**How it showed.** Two consecutive leaders stated a sync delay of 1 s on healthy disks. They sent every second block of an empty chain in advance, and one missing block every 55 ms.
The worst p99 of signing was 1,279 ms at a round trip of 30 ms, and 1,468 ms at 80 ms.

**Cause.** The timeout of the proposal never expired. The head of the chain had always arrived before the envelope was ready, and a proposal above a gap counted as a full pipeline.
That left the timeout of the notarization, which one claim raises from 80 to 530 ms. A leader that sent 256 blocks at once, without gaps, got the same time.

**Fix.** A block is timed from when it is in the pipeline with all its ancestors, and only accepted blocks fill a pipeline. Large blocks that enter it without the envelope get the timeout of the notarization without any claim.
No voting rule or format changes. Each cell is the worse simulated p99 in ms of two seeds, before and after.

| The two leaders send in advance | Healthy disks, false claim | Three disks at 150 ms | Three at 200 ms |
|---|--:|--:|--:|
| a chain with nine gaps | 1,136; 287 | 2,052; 1,519 | 2,534; 1,973 |
| a chain with two gaps | 769; 287 | 1,731; 1,524 | 2,112; 2,093 |
| 256 blocks | 721; 287 | 2,235; 1,657 | 2,928; 2,204 |

All figures before, except 721 ms, are from an earlier form of the attack without keepalives. The last column belongs to [an open bug](selective-proposals-beside-slow-disks.md).

On real processes the tester's case now gave 467 ms at a round trip of 30 ms. At 80 ms, three runs gave 1,412, 1,539 and 771 ms, against the tester's 831 ms without the false claim.
Other work shared those cores, with a load average of 138 after the second run. The first had one slow attack among three, with a raised estimate of the round trip. A raised margin would explain both, but I have not shown that.
In the simulation at 80 ms, these attacks take at most 692 ms, and plain censors with a false claim 687 ms.

The new attacks also showed an honest leader being replaced when the load ended. The one party with a slow disk held the finalization with its own unsent vote and stopped its keepalives, so its peers dropped its claim.
It now sends keepalives until its vote log is durable.

**What failed.**

- Timing the latest arrival in the chain left 256 blocks beside slow disks at 2.9 s. It is in the commit "Time an omitted envelope by the arrival of the accepted chain".
- Timing the acceptance counted a voter's fetch against an honest leader, and failed seed 222 of the flooded liveness schedules. It is in the commit "Time an omitted envelope by the acceptance of the chain, not its arrival".
- The two tests that forbid a raised timeout cannot hold version 6 to their limits for a chain that has the envelope: two liars that do not vote look like two honest parties with slow disks.
  Under version 6 they apply those limits to the timeout without claims. `TestFalseClaimsOfSlowDisksRaiseTimeoutWithinBound` bounds the other.

**Not fixed.** Of 600 schedules of each kind, seed 74 of `TestLivenessBesideSlowDisks` misses its 2 s, and seeds 223, 461 and 585 of `TestLivenessBesideClientsThatIgnoreTheirGrants` their 4 s.
They fail without this change too. The first comes from [false claims beside restarted parties](false-claims-beside-restarted-parties.md), and the others from [a pipeline of one block](flood-through-pipeline-of-one-block.md).

**Test.** `TestFalseClaimsOfSlowDisksGainFaultyLeadersLittle` and `TestLeaderAttacksBesideSlowDisksKeepPromisedLatency` include the three attacks. `TestClaimDoesNotExcuseLargeBlocksThatOmitAnEnvelope` covers large blocks,
and `TestHonestLeaderAheadOfItsVotersKeepsItsTerm` checks that the stricter rule replaces no honest leader.

On idle cores, a second model's two runs at an RTT of 80 ms had 749 and 634 ms. The second leader's attack did not take place in either.
