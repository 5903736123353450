# Replacements failed without a fault, because their lookups yielded to the other payouts

Status: fixed. Rank 2.

**Found by** a model that tested the gateway on real processes.

**How it showed.** One gateway got 5,000 payouts/s at `/v1/payouts`, of which 30% were replacements, at a round trip of 80 ms. About half of the replacements got `unavailable`, because their lookup had got `overloaded`.

**Cause.** A replacement makes two lookups, which were admitted as reads. Reads leave unused twice the credits that the writes have in flight, and 3,000 a second count as a flood. The grant follows the throughput, so it never grew for the lookups that were refused.

**Fix.** The lookups that a payout waits for are a class of their own. Like the two classes of writes, it may use the whole grant, and has half of it in reserve.

**What lost.** In the queue of the small writes, the 2,048 concurrent lookups of one large call would have caused refusals of small calls. That was not built.

**Results.** The runs alternated on five shared cores, with links of 100 Mbit/s and 60,100 payouts each.

| Gateway | `unavailable` | p50 of 3 s, in s | Worst p99 of 3 s, in s |
|---|---|---|---|
| before | 8,742, 8,063 and 12,234 | 0.43 to 0.96 | 2.21, 1.86 and 1.84 |
| after | 0, 0 and 0 | 0.81 to 1.48 | 1.85, 1.21 and 1.07 |

**Cost.** The lookups now take capacity from the payouts. Twice that load exceeds the five cores. Before, 41,086 of its 170,000 payouts failed, and the worst p99 was 1.7 s. After, the gateway refused 7,100, and the worst p99 was 3.0 s. Each figure is one run.

**Tests.** `TestLookupsOfReplacementsAreNotRefusedBesideTheirWrites` had 2,273 refusals without the fix. `TestOverloadOfLookupsOfReplacementsRefusesNoWrite` bounds the cost.
