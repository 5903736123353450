# What the fixes after the fifth version cost together

de5420b3 and 1b3c7cc1 ran alternately, three times each, on one virtual machine with 32 cores and AVX2. Each run had a new `custody dev --rtt 30ms`, 6 s of `custody bench --payouts` for each load, and a file of a million private payouts.
The host was not idle: the processors waited for it for 898, 254 and 198 s in the runs of de5420b3, and for 246, 301 and 117 s in the others. That explains the first figure of each row of de5420b3.

| Case | de5420b3 | 1b3c7cc1 |
|---|---|---|
| 12,000/s, p99 in ms | 604, 158, 158 | 171, 159, 156 |
| the same, CPU time for a payout in µs | 630, 381, 387 | 399, 392, 372 |
| through a gateway, p99 in ms | 5,132, 192, 189 | 292, 196, 166 |
| from 120 clients, p99 in ms | 2,458, 500, 462 | 515, 629, 435 |
| 60,000/s, p99 in ms | 195,300 misses, 865, 1,555 | 1,287, 44,379 misses, 462 |
| `custody sign --dry-run`, s | 6.5, 3.6, 3.7 | 3.7, 3.7, 3.7 |
| `custody sign`, s | 32.0, 21.7, 20.8 | 20.8, 23.0, 19.3 |
| `custody bank accept`, s | 9.2, 7.5, 7.3 | 9.7, 8.0, 7.8 |

`bank accept` is about 0.5 s slower in each pair, with the same CPU time. The other differences are within the spread of the runs. No party was faulty, and the links were not limited.
