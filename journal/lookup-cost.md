# The latency and cost of lookups

## Problem

With 90% lookups at 12,000/s and an RTT of 30 ms, the p99 was 520 to 1,339 ms, against 194 to 301 ms in the fourth version (`9c60989`). The first guess was the decoding of larger envelopes.
It was wrong for this workload, which looks up the last 4,096 payouts, all in cached blocks. It was right for scattered lookups.

`custody dev` and the generator shared eight virtual cores of a busy host, with the data on tmpfs. All builds are production builds, and the runs alternated.

## Lookups could not make their grant grow

On an overloaded host the new build refused 10,193 lookups in the first four seconds, and the fourth version none. That pointed at admission, and the SDK's queue model reproduced it.
A grant is the client's throughput times its base latency plus 380 ms. Reads could use half of it, and a lookup takes two round trips more than a payout. So their rate grew by about a sixth in each round.
With commits of 400 ms it did not grow at all: the model answered 3,100 of 10,800 lookups a second on a cluster with room for 24,000.

| Limit of reads while the parties are not saturated | p99 of 10,800 lookups/s beside 1,200 payouts/s | p99 of 12,000 payouts/s beside a flood of lookups, commits of 400 ms |
|---|--:|--:|
| half of the grant, as before | 1,350 ms | under 600 ms |
| the whole grant | 280 ms | 710 ms |
| three quarters | 330 ms | 690 ms |
| the whole grant less the writes in flight | 290 ms | 620 ms |
| **the whole grant less twice the writes in flight** | 300 ms | under 600 ms |

These are figures of the model, whose test allows 600 ms in the last column. The chosen rule equals the old one once writes take a quarter of the grant.
**Its costs:** a flood of lookups delays a trickle of payouts from the same client as a flood of payouts would, to 430 ms instead of 230 ms. Beside 12,000 payouts/s and commits of 400 ms, lookups still get only 3,900/s.

| Real processes | p99, ms | p99 of the first second, ms |
|---|--:|--:|
| before | 1,262, 1,339 | 1,366, 1,422 |
| after | 219, 217, 208, 226, 221 | 244, 275 |
| `9c60989` | 244, 237, 244, 194, 232 | 289, 284 |

The p50 is 181 to 189 ms against 172 to 181 ms, probably from the longer gap between envelopes.

## Scattered lookups

The relay read each message by itself, and the store decoded its whole envelope. It kept only one older block, which concurrent jobs evicted from each other.
The test logged 600,000 payouts at saturation, and 1,000 callers then looked up random ones of the first 500,000.

| | Lookups/s | Replicas' CPU time for each, µs |
|---|--:|--:|
| `9c60989`, whose envelopes have 512 payouts | 6,357, 5,679, 5,612, 5,392 | 885, 1,103, 1,126, 1,156 |
| before | 3,692 | 1,769 |
| A job reads each envelope once, and decodes it up to the last message that it needs. | 5,331 | 1,150 |
| **It only measures the messages before that one.** | 9,145, 8,084, 8,266 | 623, 695, 715 |

One lookup at a time takes 9 to 10 ms in both versions. `BenchmarkScatteredOpenings` reads one message of an envelope of 2,048 in 0.35 ms, and decoding all of it takes 1.0 ms.
A table of restart points in the block record would remove most of the rest. It was not built, because it changes a stored format.

## CPU time: the goal is missed

A retry or lookup should cost no more than a new payout. At 12,000/s, new payouts took 219, 230 and 193 µs, 90% retries 236, 268 and 235 µs, and 90% lookups 264, 323 and 312 µs.
The fourth version's lookups took 321, 346 and 339 µs. One profile had these additions for lookups, and none of them was removed:

- about 9 µs to search the ID index and read the entries, at all seven replicas;
- about 9 µs to build and verify proofs of scattered entries, which the reading party and all four signers' replicas need;
- about 9 µs for jobs of at most 128 instead of about 400, in the signers' check and in socket writes.

## 10,000 monitors

Each made a pass over all seven parties every 10 s, beside 12,000 payouts/s. A poll took 1,500 bytes out of a party, which is 12 Mbit/s and within the default budget.
A replica kept 8,192 readers' connections and closed the least recently used, so each monitor had lost its connection by its next poll. With 8,000 monitors every 8 s, the replicas took 176 µs a
signature, and with 10,000 every 10 s they took 230 µs, against about 110 without any. The limit is now 16,384. The test machine allowed 20,000 descriptors and so 8,720 such connections, so the new limit itself was not measured.

On the emulated reference network, with all servers on eight cores and every poll reconnecting, one pair of runs had a p99 of 228 ms against 202 ms. That is 13% more, and the goal is 10%.
About 1.4% of the passes reported a party that had not answered in time.
