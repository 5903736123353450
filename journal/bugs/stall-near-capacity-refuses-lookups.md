# After a stall near the capacity, many lookups are refused

Status: open. Rank 2.

**Found by** the model that fixed [the refusals after a short stall](write-overload-refuses-lookups.md), in the queue model.

**How it showed.** One client has 10,000 payouts and 1,200 lookups a second, and a lookup costs as much as two payouts. No call is refused without a stall, and no payout with one. The table counts the lookups that are refused after one stall.

| Load, as a part of the capacity | Stall of 1 s | 2 s | 4 s |
|--:|--:|--:|--:|
| 95% | 2,900 | 9,660 | 19,940 |
| 89% | 0 | 7,610 | 15,840 |
| 78% | 0 | 0 | 11,890 |
| 62% | 0 | 0 | 2,570 |

With 300 lookups a second, none was refused. With 600, some were at 80% and above. On five shared cores, that load with two stalls of 2 s refused 2,518 to 7,957 lookups in three of nine runs. Those runs also refused payouts, so they were an overload as well.

**Cause.** Payouts take precedence while their backlog drains, which takes longer the nearer the load is to the capacity. More than a moderate rate of lookups gets 1/128 of the grant meanwhile, so their queue grows until it is overloaded or they have waited for 7 s.

**Why it is open.** No fix was built. A larger share during the drain comes from the payouts, which have the promise of 2 s, and a flood of lookups would get it too. Without the refusals, the lookups would wait for 7 s and then be refused.
The lookups of replacements [are not affected](replacement-lookups-yield-to-payouts.md).

**Test.** `TestStallNearCapacityCausesNoRefusalOfManyReads` is an expected failure.
