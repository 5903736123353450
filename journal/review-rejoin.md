# Model review of the rejoin rule, and of a submitter's effect on leaders

A model that wrote none of the reviewed code did this review, and wrote the fixes. [A second model](review-last-changes.md) reviewed those, and no human has.

## Rejoining with four reports

The rule is safe within the fault model, and [the design page](../docs/design/recovery.md#why-a-rejoined-party-contradicts-no-lost-vote) has the proof.
A wiped or detectably old disk still needs five reports. Only an undetected rollback, or an operator's `--force`, gets by with four, and that party is then one of the two faulty ones.

The simulation compared a party's bound with its lost votes only at the fifth report. It now does so on resuming too. Two directed schedules hide votes two pipelines
above every honest position, or give three low reports. They find two new planted bugs: resuming with three reports, and taking no bound from the fourth.

One limit is easy to overlook, and `6d969cb` has it too. It was found on paper only. Party A casts `nullify`, is rolled back, resumes, casts `finalize` for a covered view F, and rejoins on a finalization
that only it and a Byzantine party see. Party B, which also signed F, is then rolled back undetected and casts the `nullify`. That is a fork, although no three parties were ever
waiting to rejoin or Byzantine at once. The page already counted A as faulty for those views. It now says what follows: restore the next disk only after the others have finalized past A's rejoin.

## A submitter alone

[The earlier record](leader-timer.md#a-submitter-alone) says that a submitter ends two terms in two minutes. In the simulation it had no such limit:

- It sends the voters' copies just before the fetched ones would arrive. Nobody reports a fetch, so there is no penalty.
- It sends two large envelopes, and omits another pair of voters for each. Both are ready, so no penalty helps, and only three parties can vote for their block.

| Option | Result |
|---|---|
| The penalty for a fetch by three parties grows fourfold, up to an hour. | Omission still ended 3 terms in 6 attempts, and late copies 6 in 6. Dropped. |
| An acknowledgement says that its sender timed out while it lacked the envelope. | One of six cases still ended 6 in 6. There the *holders* time out, for want of a notarization, and they have acknowledged already. Dropped. |
| Propose early only what can be fetched within the margin. | Rejected on paper: with slow start, that is less than 12,000 payouts/s need. |
| **An envelope that is late at three parties, beside three suspicions of the leader, is penalized. The second penalty lasts an hour.** | Chosen. The first stays short, so that one accident does not cost an honest submitter a delay for long. |
| **The timeout is extended while no five parties hold all the proposed envelopes that have five acknowledgements.** | Chosen. It is limited to the highest margin, which two parties and a submitter could already bring about. |

Of 1,000 random patterns of sizes, omissions and delays, each repeated six times at intervals of 70 s, 117 ended more than two terms before, and 103 of those all six. Now none does.
The simulated fetches take the time of 100 Mbit/s, but do not share a link. These attacks were not run on real processes.

**Zero is not reached.** A voter cannot tell an early proposal whose envelope is late from a faulty leader's invented digest. So each submitter key can end two terms, and then one an hour.
Only giving up early proposals would end that, at one more delay for every request. Two faulty parties and one lossy link can also get an honest submitter penalized, which costs it that delay.

Faulty leaders are replaced as fast as before: all 22 simulated latencies under leader faults and changing pairs are equal to the millisecond. On real processes, at 3,000/s and 30 ms, on 12 cores of a host with a load of 60 to 210,
alternating runs gave these worst windows:

| Scenario | Before | After |
|---|---|---|
| `alternate` | 439, 259, 505 ms | 295, 310, 610 ms |
| `propose-to-three` | 1,586, 301, 310 ms | 316, 292, 307 ms |

## A block inside an open range

The wait of 1.5 s alone exceeds the return bound for an absence below 3 s, and two silent parties can cause it. The wait now also ends 0.3 s after the last range was taken. The test of that fails with the old wait.

The first version shortened the wait for every range. Its first runs looked slower, so it was limited to the end of the backlog, where such a block lies. Later runs showed as much noise in the old code.
These are the worst returns of `return-15s` on the same host, with a load of 70 to 390 and schedules of 30 s. The bound is 3.5 s, and **most runs miss it, before and after**. They decide nothing, so the scenario needs separate machines.

| Load and links | Old wait | Short for every range | Short after the last range |
|---|---|---|---|
| 12,000/s at 100 Mbit/s, where most requests missed | 6.9, 3.2 s | 5.3, 4.1 s | |
| 3,000/s at 25 Mbit/s | 3.6, 3.48, 4.0, 3.1, 4.6 s | 4.8, 3.54, 4.0 s | 3.7, 3.8, 4.6 s |

## Tests of consensus and the mempool that changed since `6d969cb`

No planted bug was removed, and the directed tests find all 19 of theirs.

| Test | Verdict |
|---|---|
| `TestBrieflyLaggingLeaderKeepsItsTerm` | As strict. It fails without the rule. |
| False echoes, latency limits, the back-off, the progress check | As strict or stricter (read). |
| `TestCatchUpFetchesOnlyFinalizedEnvelopesAtTheHead` | Its bound on memory is 32 times as tight, but it allows 15 s instead of 5, since ranges now carry a backlog. It fails without the head's bound, and the test of ranges fails without the lookahead's. |
| `TestDirectCopiesWithinAGracePeriodCauseNoQueries` | **Looser**, together with the product: a lag of 40 ms instead of 300. It fails without the wait. |
| `restart-beside-throttling` | It passed twice with the fix, rejoining in 3.4 and 4.2 s. Without the deadline for resuming it failed twice, in phase `querying`. Without that and the rule of four reports it failed once, in phase `resumed`. |

That last run shows that a chance gap between two finalizations can hide the first defect. So the scenario now also requires the rejoin within 15 s.
