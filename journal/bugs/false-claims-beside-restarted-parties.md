# Two faulty parties kept two restarted ones from voting for up to 4.3 s

Status: fixed. Rank 2.

**Found by** a model that ran 600 schedules of `TestLivenessBesideSlowDisks`, and a second one that traced seed 74. It has been shown only in simulation.

**How it showed.** An envelope of seed 74 took 2.09 s, although five honest parties were voting when it was submitted. It is a missed bound and no halt: every envelope was signed.

**Cause.** The sync delay and the response time are those of the fourth-fastest peer that says it votes. Two faulty parties cannot raise them while four honest peers vote.
In seed 74, parties 2 and 3 had restarted and did not vote yet, so the fourth peer was a faulty one. That had two effects.

1. The faulty parties stated a sync delay of 1 s, which became `peerSyncDelay`. A restarted party abstains for `getStallTimeout`, which contains that delay twice.
   `isQuorumMissing` did not end the abstention, since five peers said that they voted. The two parties cast their first votes after 3.3 and 3.4 s.
2. Meanwhile the faulty parties' rare messages set the response time, and the margins of the three honest voters rose to between 2.5 and 3.5 s. A margin halves in 4 s.
   The next leader was faulty, and kept its term for 1.9 s, until a third honest party timed out.

A directed case restarts two parties at a round trip of 30 ms, beside two that send only probes. Each cell is the worst of three seeds, with and without a pause of 400 ms between those probes.

| Stated sync delay | Until both vote, s | Envelope submitted at the restart, s | Margin afterwards, s |
|---|--:|--:|--:|
| none | 0.34 | 0.57 | 0.19 |
| 1 s | 2.3 | 3.35 | 1.85 |
| 2 s, the highest that counts | 4.3 | 4.41 | 1.89 |

The restart has no downtime, so the return bound is 1 s. Commit ffb0081c, before the relayed proposals, gives the same figures within 10 ms. So this is no regression.

**Fix.** Neither estimate rests on the two liars any more.

1. A connected peer that does not vote counts with a sync delay of 0. A higher statement counts only [as far as the quorum has been late](unsupported-claim-raises-timeout.md) for an own vote, and a restarted party has cast none.
   The abstention's length is no part of the recovery's proof: faulty parties could always state 0.
2. A party keeps a second margin, for which absent and non-voting peers count as having responded. When a peer starts to vote, the margin falls to that one.
   This also covers parties that were down: after 5 s the margin had been 1.8 s.

The directed case now takes 0.40 s with and without the claim, and 0.46 s after a downtime of 5 s. The margin afterwards is at most 100 ms.

**What failed.** Counting disconnected peers with 0 too replaced an honest leader with a slow disk while two parties were down (`TestSlowQuorumKeepsItsLeader`).
Counting only the peers that say they do not vote left a margin of 1.7 s after a downtime, since a machine that stops says nothing.

**Cost.** A faulty party that keeps starting to vote holds the margin at the lower estimate, as its keepalives partly could before. The doubling after three failed terms is in both estimates.

**Test.** `TestRestartsBesideFalseClaimsKeepPromisedLatency` now requires the return bound, `TestMarginRaisedDuringRestartsKeepsPromisedLatency` is seed 74, and
`TestMarginRaisedWithoutTwoHonestPartiesEndsAtTheirReturn` has the downtime. 1,000 schedules each of `TestLiveness` and `TestLivenessBesideSlowDisks` passed, with at most 1.4 and 1.7 s.
