# A file of ten million payouts

**The goal** is 2 minutes on one machine, in under 2 GiB. The whole cluster shares that machine with `custody sign`. **The time is missed.**

## Result

`BenchmarkFiles` ran at `0d76e63d` on 32 idle cores with AVX2, with 2,000 unevenly used keys.

| Run | `custody sign` | Its peak memory | CPU time of the whole machine |
|--:|--:|--:|--:|
| 1 | 166.5 s | 1,306 MiB | 3,162 s |
| 2 | 151.2 s | 1,362 MiB | 2,930 s |
| 3 | 163.9 s | 1,358 MiB | 2,973 s |

About 295 µs a row on 32 cores is a floor of 92 s, and validation must end before the first row is sent.

## Where the time goes

These figures are for 1.5 million rows at `71c871a`, on such a machine.

- Validation takes 2.8 to 3.6 s, which extrapolates to 22 s. Two serial stages limit it: reading takes 0.9 µs a row, and the table of request IDs with the spool 1.5 µs.
  Half of that is cache misses and copies, so we estimated a gain of 6 s from a flat table, and did not build it.
- A row costs the replicas 70 to 79 µs, the signers 104 to 111, the gateway 58 to 63 and the command 45 to 56. A third of the command's time verifies receipts, and another third decodes their JSON.
- A receipt has 2.4 kB, so the command writes 24 GB.

## A wrong guess

We expected the 16 calls in flight to be the limit. Each of three runs signed one file with 16, 32 and 64 of them, in that order.

| Calls in flight | Seconds |
|--:|---|
| 16 | 34.8 on a disturbed host, 20.8, 22.7 |
| 32 | 26.5, 21.4, 19.9 |
| 64 | 20.6, 20.5, 19.6 |

The gain is at most a tenth, and the order confounds it. The parties let a client exceed its grant by 16,000 credits, so the command keeps 16 calls.
