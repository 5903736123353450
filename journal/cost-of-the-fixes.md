# What the fixes after the third version cost together

`DURATION=20s scripts/benchmark CUSTODY rtt` with the vector build, on an otherwise idle machine with 32 cores. The two commits ran alternately, three times each, at 12,000 requests a second.

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 131, 124, 122 | 169, 141, 139 | 653, 598, 561 |
| 30 ms | 3c9f4a3 | 124, 124, 124 | 140, 140, 141 | 593, 586, 610 |
| 80 ms | 97c0637 | 275, 275, 275 | 295, 292, 295 | 614, 596, 623 |
| 80 ms | 3c9f4a3 | 275, 275, 275 | 292, 292, 295 | 611, 603, 635 |

The difference is within the spread of the runs. The first run of 97c0637 waited 20 s of CPU time for its host, and the others at most 2.4 s. No party was faulty.

The same comparison, after the later fixes of the gateway and the store:

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 125, 123, 124 | 146, 141, 141 | 624, 568, 604 |
| 30 ms | d26b927 | 124, 124, 124 | 140, 140, 141 | 603, 607, 605 |
| 80 ms | 97c0637 | 275, 275, 275 | 289, 292, 292 | 598, 598, 601 |
| 80 ms | d26b927 | 275, 275, 275 | 292, 292, 292 | 600, 621, 607 |

And after the fixes of the nonce pools and the catch-up:

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 125, 125, 124 | 144, 141, 140 | 630, 617, 598 |
| 30 ms | c463462 | 123, 124, 124 | 139, 141, 140 | 571, 618, 599 |
| 80 ms | 97c0637 | 273, 275, 273 | 289, 292, 292 | 577, 618, 587 |
| 80 ms | c463462 | 273, 275, 275 | 289, 292, 292 | 584, 630, 607 |

And after the fixes of the socket budget, the urgent frames and the admission of reads:

| Round trip | Commit | p50, ms | p99, ms | CPU time for a request, µs |
|---|---|---|---|---|
| 30 ms | 97c0637 | 125, 128, 127 | 144, 149, 146 | 653, 644, 636 |
| 30 ms | 13da3a2 | 125, 125, 125 | 143, 143, 141 | 638, 625, 622 |
| 80 ms | 97c0637 | 275, 275, 275 | 295, 292, 295 | 632, 625, 600 |
| 80 ms | 13da3a2 | 275, 275, 275 | 292, 292, 292 | 650, 610, 629 |
