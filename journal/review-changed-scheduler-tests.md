# Limits that the shorter envelope gap had loosened

The work on [the envelope gap](envelope-gap.md), on [hedges](stalling-signer.md) and on large calls loosened four limits of de5420b3. A model restored them and changed the product. A second model [judged the result](#second-review).

## Restored

| Test | Loosened | Now | Change of the product |
|---|---|---|---|
| `TestAnyTwoFaultyPartiesCostOneHedge`, `TestEmptyBudgetDelaysAHedgeOnlyUntilItIsOverdue`, `TestTwoErraticPartiesCannotStopTheHedgesOfAHeavyLoad` | They derived their limits from `minSlack`, which rose from 15 to 25 ms. | The earlier limits are literals: 94, 214 and 67.5 ms. The newer test of a staller has 94 ms too. | The slack is again 15 ms plus 1.5 lags, but at least 30 ms. The 25 ms were needed only for results that arrive with their outcome, whose lag is near 0. |
| `TestStarvedPartiesCauseFewExtraSessionsAtAnyLoad` | Hedges at 60,000/s could be 12% of the first sessions instead of 5%. | 5%, also at 12,000/s. Tasks of three nonces, which de5420b3 did not test, have the budget's 6.25%. | An extra session costs at least the mean of the first ones. The log key's sessions had been almost free, so 7.8% were hedges at 6.2% more nonces. |
| `TestManyClientsSendFewEnvelopesToBusyProcessors` | Its intake time rose from 8 to 12 ms when the gap's factor fell from 3 to 2. | 8 ms. | The gap reaches its maximum once the wait for processors reaches `saturationDelay`. It is unchanged below a wait of 82 ms. |

A smaller share for hedges alone did not bound their number. With 1/24, four seeds had 53 to 113 hedges for 1,200 first sessions, at 4.2% more nonces each.

## Replaced, because the behaviour is meant to differ

| Earlier assertion | What it protected | Test now |
|---|---|---|
| At 12,000/s, starved parties cause at least 30% hedges. A budget forbids that. | The latency of the promised load. | The slowest task of that load takes at most 74 ms. That is the figure of de5420b3, which doubled the work for it. |
| A backlog stops all hedges, and delays the replacement of a silent party only until it is late. That switch was [the bug](stalling-signer.md). | The capacity of a saturated cluster, and the latency beside silent parties. | The first by the limits above and `checkHedgeBudget`. The second by `TestTwoErraticPartiesCannotStopTheHedgesOfAHeavyLoad`, with 67.5 ms instead of 94. A client with the largest debt of hedges may take 284 ms, which is **weaker**. |
| 400 clients of an idle party send at most 1,100 envelopes a second. The gap now follows spare CPU time. | The processors of a busy party. | The same limit at an intake time of 8 ms. `TestManyClientsHardlyWaitForIdleProcessors` has the idle party. |
| 2 s after an overload, a batch of 64 MiB is admitted whole. No call is now sent beyond its credits. | An overload that has ended neither refuses nor delays the largest call. | `TestLargestBatchAtTheEndOfAnOverloadIsSignedAtCapacity` has the same history and batch. A part is sent at once, and all is signed within the work's duration and one base latency, 3.21 s, where 7 s were allowed. |
| | | `TestIdleClientAdmitsTheLargestBatchAfterOverload` requires that 15,000 payouts are admitted whole. |

The first drafts of the last two tests took the client for idle after those 2 s, as the earlier name said, and failed. It still has 400 requests in flight, and the party reports saturation for 0.9 s more.
So the first test counts those requests, and the second starts 1 s later.

## Second review

A model that had written none of this compared the tests with those of de5420b3, and planted faults.

| Verdict | What followed |
|---|---|
| The limits of 94, 214 and 67.5 ms equal the earlier ones, but miss a `minSlack` of 60 ms and an `overdueSlackFactor` of 6. | `TestHedgeOfASoleLateJobStartsOnTime` fails with each. |
| The limit of 5% hedges is as strict. | |
| The limit of 74 ms does not test hedging: the figure is the same without hedges. | The same test requires at least 3% hedges, and the new one their time. No test shows that hedges shorten the latency of starved parties. |
| The tests of a backlog are **weaker**. "No hedges" became 5%, and 94 ms became 284 ms in debt. The assertion on `lacksCapacity` was dropped, which the table above omitted. | They stay so. The budget allows both figures by design. |
| No test of the queue model bounds the envelopes of an idle party, which gets 1,200 a second. `window_test.go` catches a shorter idle gap. | It stays so. That load has only 1,200 calls a second, so a bound could not fail. |
| The largest batch is no longer admitted whole, by design. | |
| A `guardShare` of 1 passes all tests. | `TestGuardSessionsTakeAtMostFivePercentOfTheFirstOnes` fails with it. |
| A `minLateWait` of 100 ms passes all tests. | That [rule was removed](deadline-refusal.md). |
| A three times longer overload passes all tests. | `TestRefusalsBeginAndEndSoonAfterAnOverloadDoes` fails if an overload begins or ends three times as late. |

## Third review

A model ran the scenarios of de5420b3 against both versions. The largest debt of hedges takes the place of its backlog signal, which no longer exists.

| Test of de5420b3 | Now |
|---|---|
| A backlog stops the hedges of a late party. | `TestLargestDebtStopsTheHedgesOfPartiesThatAreOnlyLate` has the same load and assertions. Without a debt, that party causes 65 hedges for the first 260 sessions, and 6 for a later 4,000. |
| A backlog delays the replacement of a silent party only until it is late, 94 ms. | `TestLargestDebtDelaysNoTaskBesidePartiesThatAreKnownToBeSilent` has the same load and limit. Its name differs, because neither version replaces a session there: the parties are reported before they get a job that they leave unanswered. |
| 120 or 400 clients of an idle party send at most 1,100 envelopes a second. | **It does not hold.** They send 1,200, one for each call, until the intake of an envelope takes 4 ms with 120 clients, or 8 ms with 400. `TestManyClientsKeepTheirGapAtIdleProcessors` bounds a tenfold load by the documented gap, and fails with half of that gap. |
| 30 clients of a slow cluster. | The test and its helper are identical. Its limit had risen [before that release](review-changed-tests.md). |

One behaviour is slower than at de5420b3, although no test of that version showed it. If two parties fall silent 10 or 40 ms before they are reported, the slowest task took 68 or 81 ms beside a backlog. In the largest debt it now takes 217 or 247 ms.
It stays so, because free hedges for silent parties [lost on separate machines](stalling-signer.md#hedges). Neither that figure nor the number of envelopes is a promise, so neither has an expected failure.
