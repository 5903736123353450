# A restart beside a faulty voter, and the liveness mode

## Problem

A restarted party voted again only after five reports and a finalization above its bound, or when nothing was finalized for 210 ms. With one party
down, one faulty party could withhold its report and release one `finalize` every 100 ms. The restarted party then never voted, and four honest voters
could not replace a leader. A review found this on real processes. The simulation could not: its Byzantine parties ran the honest core, which echoes a
suspicion, and its progress check exempted a party without a fifth report.

## When to resume

| Option | Verdict |
|---|---|
| Also resume when a ready envelope stays unfinalized | The review's fix. Signing continues, but the party stays `resumed` for ever, keeps querying, and an operator's wait for `rejoined` never ends. A faulty pair that is just fast enough still keeps it out. |
| Always resume at once, since faulty parties can force that anyway | The simplest. But each undetected rollback would then vote twice, also where nobody attacks. |
| **Resume when an honest leader would have ended the abstention** | Chosen. The deadline depends on no peer. It replaced the rule that counted voting peers. In a healthy cluster the party still rejoins first, at round trips of 1, 30 and 80 ms. |

**Four reports suffice after resuming.** Five reports bound the lost votes with two faulty reporters. But a party that has resumed with lost votes is itself one
of the two faulty parties, so only one reporter can be faulty, and four reports give the same bound. A stale party never resumes, and still needs five. I first
thought of putting the party's challenge into a block, which needs no reports at all, but that changes the block format.

Empty blocks for a recovering peer now have a budget of 256 and then one a second. Before, a query every 200 ms made 100 blocks a second.

## Waking from a pause

In the simulation, a pair that read 2 s of old probes measured a round trip of 1.7 s. A probe whose echo predates the end of a local pause now gives no sample,
and is not echoed either, because the peer's sample would hold the same wait. After a pause of 2.56 s or more the party repeats the recovery query. Before, it was "caught up" at
height 32 while the cluster was at 426. A threshold of one timeout was rejected on paper: a party that is not caught up refuses the envelopes in its sockets, and must then fetch them.

## Copies of a proposal

A replica holds one copy of a proposal from clients. A copy that expired a moment later kept out the operator's. Refusing a lifetime under 5 s is not enough if peers
apply the same limit: a copy with 5.001 s is accepted by its recipient, refused by all who fetch it, and then blocks for 5 s. The test sweeps the lifetime and shows this. A direct copy now needs 7.5 s, and a fetched one 5 s.

## The liveness mode

After the random faults, five honest parties are fixed and the other two obstruct them. It finds four planted bugs, among them the original one (first at seed 616, so
the default 100 schedules would miss it; a directed test covers it). It did not find a party that never echoes a suspicion in 1,000 schedules, because all five time out by themselves.

45,000 liveness schedules and 20,000 of the older kind passed after the two fixes below, and before a later change to the counting of replaced leaders.

| Defect that it found | Effect | Fix |
|---|---|---|
| Every term without a finalization doubled the timeout, also those that ended without a timeout or were replayed from the vote log. | After a restart of all five, two faulty leaders held signing for 10 s. | Only a party's own timeouts count. |
| A peer that was silent for a moment was left out of the round trip, so a faulty peer's false sample became the fourth fastest. The longer timeout ended the silence, and so on. | Each swing changed the target term, and each change was a broadcast. The probes multiplied without bound in about 1 of 20,000 schedules. Two faulty parties could also raise the round trip to 2 s. | A peer is left out after a fixed 300 ms, and probes that report a change have a budget. A schedule now fails at 100,000 queued events. |

## A million schedules

Commit c84a951, the last change of consensus and the mempool, passed the liveness mode with the seeds 1 to 1,000,000, in about 24 core-hours. They finalized 124 million blocks in 5.7 million terms,
with 767,000 rollbacks. The longest wait was 9.1 s for an envelope that the faults had delayed, and 1.95 s for a later one. The 9.1 s is an outlier that I did not trace:
the other 19 groups of 50,000 seeds stayed near 3 s. The same commit passed 800,000 schedules of the safety simulation; I stopped the other 200,000 before they had ended.

## A reported fork at seed 297940

At 495899d the liveness mode reported "party-4 forks at height 99". Party 7 completed the finalization of view 7.39 with its own vote, and crashed before that vote was written.
It stored and sent nothing of it, and the view was nullified. The checker had counted the block when the core output it, which was wrong. A second model, which wrote none of that code, made these checks.

| Check | Result |
|---|---|
| Effects of such a block in the real host before the fsync, by reading | Only the mempool's memory, fetches of its envelopes, and the status. Storing, cosigning, outcomes, rejoining and the epoch switch all follow `Chain.Append`, which waits for the fsync. |
| The same during a stop | **A real defect**; the release has the same code. After cancellation the loop could discard one output and queue the next, which the writer could release. A directed test appended a block with an own vote that was never written in 5 of 80 runs, and in 0 of 80 with the fix (06a41fa). 275 stops under load did not show it. |
| Three hosts planted to append before the fsync, or after a failed one | No test of the package failed. `TestBlockIsAppendedOnlyAfterVoteLogSync` now finds these and a fourth. |
| The 57 planted bugs, with the new checker | All found. |
| Five new delivery bugs, 300 schedules with each checker | The same seeds fail with the same messages: delivery on a notarization (169), a skipped block (103), a repeated block (104), an altered block (4), a repeated envelope (3). |
| Delivery on four `finalize` votes | Each checker misses it in 300 schedules. With either, only seed 574 of 3,000 fails, by a panic of the core. Neither requires that a block without a certificate has a finalized descendant. |

The new checker exempts every uncertifiable block that a crash discards before the fsync, not only one that lacks the host's own vote. No planted bug escaped through that.

## An open failure: three term changes at the highest margin

The cores of commit 559ec1e ran 671,000 liveness schedules, which is what the time allowed. Besides the checker's error with seed 297,940, **seed 430,177 fails, and is not fixed**. An envelope is not signed within 2 s.

Its round trip is 90 ms, and the earlier faults have left the margin at its maximum, so the leader timeout is 535 ms. The honest leader of term 7 is replaced, the two faulty parties lead terms 8 and 9, and nothing is
finalized for 1.56 s. `maxMarginBackoff` allows for two such leaders at 80 ms, and not for a third change. Term 10 then finalizes normally. I did not trace why term 7 ended, or whether a recent change made this more likely.
A lower maximum would shorten it, but needs the schedules on separate machines again.
