# A steady load of payouts excluded a distant client's lookups

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** At 12,000 payouts/s and a round trip of 90 ms, 64 of 100 lookups waited for 7 s and got `unavailable`. Through a second client all succeeded.

**Cause.** A read was admitted only while everything in flight, payouts included, was below half of the window.

**Fix.** Beyond that half, reads get 1/128 of the capacity. Counting only the reads against the half would let them displace payouts.

**Cost.** A flood of lookups takes that share even under overload. With `dev --rtt 80ms --bandwidth 10`, 7,000 payouts and 1,000 lookups of 2 kB a second, on a shared machine:

| Share of the reads | Payouts refused | Their p99 | The script of this bug |
|---|---|---|---|
| none, before the fix | 19 to 28% | 1.3 to 2.1 s | fails |
| 1/16 while no payout waits | 29 to 38% | 1.9 to 4.7 s | passed once |
| the same, but none once saturated | 32 to 37% | 1.9 to 3.0 s | passed once |
| 1/128, likewise | 21 to 32% | 1.6 to 3.2 s | 20 of 100 lookups failed |
| 1/128 while no payout waits | 28 to 37% | 1.8 to 2.8 s | passed 1 of 3, with a p99 of up to 2.6 s |
| 1/128 always, as committed | 28 to 35% | 1.6 to 2.5 s | passed 4 of 4 |

A tester measured the first two rows.

**Test.** `TestWritesThatFillHalfOfTheWindowDoNotStarveReads` in `internal/sdk` failed without the fix, with no read answered.

A later tester made 500 lookups a second beside 12,000 payouts at 90 ms. The p99 of the lookups exceeded 2 s in 3 of 7 runs, at worst 3.7 s, and in none of 7 before the fix. No payout was refused. The cause was not traced.

**Later.** The parties now grant [credits](../credits.md), and `TestWritesThatFillTheGrantDoNotStarveReads` has replaced that test.
