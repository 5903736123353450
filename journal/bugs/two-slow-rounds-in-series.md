# A replacement or a conflict takes two rounds, which faults can slow to over 2 s

Status: open. Rank 2.

**Found by** the model that measured the fix for [mixed batches](mixed-batches-wait-in-series.md).

**How it showed.** Beside changing paused pairs at a round trip of 80 ms, one run had a worst window of 2.1 s, while no single signing call or lookup took over 1.3 s. [The other runs](../gateway-rounds.md#measurements) had 1.6, 1.8 and 3.6 s.

**Cause.** The gateway compares a replacement with its first payout before it sends it, and reads a conflicting payout after the refusal. A change of the paused pair can delay each of the two rounds.

**Attempt.** Four or more rounds became two. One round needs the parties to make the comparison, which is a new rule, and to return the logged message with a conflict. Sending a replacement unchecked would use up its ID.
Not tried: a lookup that reports its message before it signs the receipt, which would save one round trip.

**Test.** `TestReplacementInTwoSlowRoundsKeepsPromisedLatency` is an expected failure in virtual time, with 1.1 s for each round.

A second model later ran the whole load of 3,000 requests/s three times on 18 idle cores. The worst windows were 1,945, 1,910 and 2,307 ms, and those of the lookups 1,576, 1,511 and 1,546. No answer was wrong.

**The scheduler's part of a round.** The scheduler's model ran a round trip of 80 ms, with another paused pair every 2 s. That needs more hedges than their budget, so a session is replaced only 250 ms after its party became unavailable.

| Ordering stalls for, ms | The slowest signing after the outcome, ms | Without a budget, ms |
|--:|--:|--:|
| 0 | 352 | 100 |
| 300 | 252 | 40 |
| 600 | 40 | 40 |

So the budget costs nothing in the slowest rounds, which wait for ordering. Two or three times the burst for unavailable parties changed no figure. Free hedges for silent parties had [lost before](../stalling-signer.md#hedges).

**A later check** at `4d226d08`, by another model and at a lower rate, had worst windows of 2.42, 1.94, 2.30 and 2.49 s. Without calls to `/v1/payouts` it had 1.18 s.
