# Resolving request IDs before the vote

This is the protocol's side of [A log for ten years](ten-year-log.md): the resolver, a joiner's questions and old envelopes. [The manual](../docs/design/storage.md#joiners) has the result.
This page says where it departs from the design, and why. Figures from the simulation are at a round trip of 30 ms and 100 Mbit/s.

## The voters' wait

The design's rule 4 had no review. It said: an acknowledgement states its number of old chunks; the envelope is ready after seven acknowledgements, or after a wait that adds up over the envelopes; and a party votes
only for what is ready in its own view. Going through it on paper, I found three ways in which it replaces honest leaders or stalls fresh payouts.

1. Two faulty parties acknowledge only to the leader. It has seven acknowledgements and proposes. The voters have five and go on waiting, for 0.5 s for each envelope, and every later block waits behind that one.
2. They acknowledge to all but the leader. The voters start the leader's timer while it still waits.
3. No party is faulty, but one is down. Two envelopes reach the leader and a voter in different orders, so their added waits end at different times.

The cause is the same: "ready" no longer had the property on which the leader's timeout rests, that what is ready at one honest party soon is at all. The limit of old chunks for a block had that flaw too, since it
was by each voter's own count, and the counts differ at the age limit. And a wait at the speed of the link breaks the return bound, because a party that was away for T then needs about T/2 for the chunks alone.

What I built moves the wait into the acknowledgement. The first is provisional, and three final ones end every party's wait, as in Bracha's broadcast. Votes, readiness and the timer count only final ones,
so consensus is unchanged. That removed `old_chunk_count`, the third-highest count and the limit for a block. An entry's age is measured at the envelope's `not_after`, so all parties agree on it.

I did not build the design's rule. I removed one part of mine at a time, with 2,048 old chunks every 100 ms beside another stream of payouts, whose p99 is 97 ms without them:

| Variant | Faults | p99 of the other payouts | Leaders replaced |
|---|---|--:|--:|
| as built | each of the six cases of `TestOldEnvelopesDelayNoOtherEnvelope` | 97 to 104 ms | 0 |
| no wait | two parties withhold their cosignatures | 5.5 s | 0 |
| no wait | a faulty leader does so too, with twice as many envelopes | 14.5 s at worst, against 0.3 s | |
| three final acknowledgements do not end the wait, which is close to the design | two parties acknowledge only to the leader | 214 ms | 1 |
| the same | they acknowledge to all but the leader | 109 ms | 1 |
| the leader proposes old envelopes early | all archives are down | 278 ms | 2 |

An envelope whose wait three others have ended is not charged to the party's own timer. Charging it would hold the rate at one party's, but faulty parties could then run up that debt and starve every old retry.
Without it, a faulty submitter and two faulty parties can use the timers of four honest parties at once.

The wait did not cover the young entries that only a joiner lacks. That was [a bug](bugs/joiner-scattered-retries.md).

## Other departures

| The design | What I built | Why |
|---|---|---|
| The search overlaps the spool's fsync. | Intake waits for the search on the own disk, and then adds the envelope. | A fresh envelope needs no further event of the loop. The leader must wait for its own search anyway, so the voters' is not on the critical path. |
| A probe names its indexes, and is repeated when they change. | A probe holds facts about a range of the log. Only its fingerprints belong to an index. | A repeated probe could need the archive inside `Apply`. |
| Unresolved envelopes count against their submitter's quota. | They have a second account of 12 MiB. | With the archives down and one old retry in each envelope, 12,000 payouts a second fill the submitter's quota in about 8 s. One overdue envelope also ends the early proposals for its whole account. |
| Intake asks the peers after 200 ms, and they read their archives. | A pending envelope uses only the own archive and the peers' disks. | A peer answers in order, so its hanging bucket would block the asker's catch-up. Each peer resolves the envelope itself, and says so by its acknowledgement. |
| A peer keeps a query until the envelope arrives. Queries go only to peers whose heartbeat allows it. | It answers "unknown" at once, and is asked again when it acknowledges. All peers are asked. | The second query was needed anyway. The heartbeat has `unindexed_size` only for the status. |
| Long answers travel on the `store` lane. | They stay on the `control` lane, within about 1 MB/s for each peer. | The longest has 220 kB, and votes have their own lane. |
| Nothing said how a joiner replays without a record. | It asks on the `store` lane. | The `control` lane is served only after the replay. Syncing the records would add an fsync to each block, and a damaged one would still stop the joiner for days. |
| The lookup keys are computed again at an activation, and sorted. | They do not depend on the active rules, and are hashed in order. | `Prepare` already derives the keys of all rules. |
| The SDK splits by the union of three reports, and keeps the first envelope open. | It needs three equal reports, releases the first envelope, and submits it again only for a refusal. | With the union, one liar prevents the split, or separates two requests with one ID. Open first envelopes would hold all credits, nonces and the replicas' budget for submissions. |
| Each party reports at once. | It does so if it must fetch. Otherwise it reports only if the envelope is still held back after a grace period. | A split sends each request twice, which gains nothing if seven parties have the chunks. |

## Measurements

**Fresh payouts while no archive answers.** `BenchmarkFreshPayoutsBesideOldRetries` runs seven parties, their signers, a gateway, SeaweedFS and the load on eight shared cores, at a round trip of 30 ms. The first million entries are
three days old and only in the archives. The gateway gets 1,000 fresh payouts a second and 50 scattered old retries, so most of its envelopes are split. A second client of the same submitter sends another 1,000.
Each cell has three alternating runs of 10 s, in ms. No fresh payout was missed.

| Old retries | Other client, p99 | Same gateway, p99 | Same gateway, p50 | Old retries with a receipt |
|---|--:|--:|--:|--:|
| none | 180, 131, 147 | 183, 135, 150 | 135, 118, 118 | |
| with healthy archives | 176, 223, 171 | 228, 287, 215 | 187, 178, 176 | all |
| while S3 hangs and the directory is absent | 131, 158, 133 | 174, 210, 180 | 155, 171, 158 | 1 to 2%, whose chunks were held |

So another envelope keeps its p99. A payout that shares its envelope with an old retry does not quite: it takes about 40 ms longer, for the report and the second envelope. With healthy archives the other client is 15 ms slower at the median.
I did not find out why. The first envelope is then ordered as well, and the parties read from S3 and sync `held/` on the same cores.

**The path of a fresh ID.** `BenchmarkChain` includes the probe and the resolution record. These are ns for each request on a quiet machine, before and after commit f38810f, in four alternating runs. I see no difference.

| Requests in a block, cores | Before | After |
|---|--:|--:|
| 175, 1 | 6,374 to 7,763 | 4,998 to 7,998 |
| 175, 8 | 1,230 to 1,310 | 1,229 to 1,326 |
| 2,048, 1 | 4,089 to 5,177 | 3,998 to 4,514 |
| 2,048, 8 | 1,154 to 1,290 | 1,191 to 1,223 |

## What went wrong

The credits take twenty times the duration of the intake for the delay of busy processors. Once intake waited for the search, 8 ms of disk reads would have counted as saturation and shrunk the grants. I noticed that by reading,
and did not measure it. The wait now counts as commit time.

A peer compares the root at S before it answers, and that root needs the chunk of the last entry. A backfill from peers can take longer than the local retention, after which no peer would have answered the joiner.
I found that by reading, too. A peer now holds that chunk once it is leaving.

A replay prepares eight blocks ahead. The record of a retry could so list an entry that the replay had not appended yet, and `custody store check` failed on a healthy store. No unit test had a request and its retry
in neighbouring blocks; the joiner's test on real processes found it. Such a record is now cut at the current size.

## Tests

The simulation with joiners, two liars, further snapshots, old envelopes and failed archives passed 10,000 schedules with 422,253 proven answers. It fails within the first 20 seeds if two answers suffice, or if an answer's question is not compared.
If two answers suffice, the joiner of `TestJoinerBesideTwoLiars` diverges. `TestOldEntries` has real processes, deleted chunks and an S3 server that hangs.

| Trap of the design | Test |
|---|---|
| Another spelling; a peer's probe ends below S; the first payout is logged between the answer and `Apply` | `TestJoinerFindsWhatACompletePartyFinds` |
| `replaces` names an entry below S | `TestJoinerBesideTwoLiars`, on real processes |
| Two peers say "none" | `TestTwoFalseAnswersDecideNothing`, `TestMissingAnswerOrChunkIsNoAbsence`, `TestJoinerBesideTwoLiars` |
| A listed entry does not match | `TestThreeFalseAnswersStopTheJoiner` |
| An envelope was not searched | `TestRecordAnswersOnlyForWhatWasSearched`, `TestEnvelopeThatWasNotSearchedIsSearchedForTheAnswer` |
| S, the indexes or the keys change | `TestSimulationWithJoinersAndOldEnvelopes`, `TestProbesOutliveTheSwitchOfTheIndexes`, `TestTallyIgnoresOtherAnswers` |
| Joiners confirm each other | `TestEveryAnswerIsFirstHand`, `TestThreeJoinersAndTwoLiarsWaitForAnIndex` |
| The epoch ends; retired keys answer | `TestRestoredEnvelopeGetsNoVoteUntilItIsResolved`, `TestAnswersCountOnlyAfterEnoughPeersHaveConnected`. A tally is part of one epoch's mempool. No test has liars in two epochs on real processes. |
