# Final check with version 6

## Method

A model that wrote none of the fixes recorded the calls of seven gateways on real processes, and checked each record against the promises, with a checker that shares no code with the product.
That checker detected 86 of 86 mutations of a record. Its control with disabled fsyncs was cut off by a timeout, and has no verdict.

## Results

All runs are of `47f65331`, after which only documents changed. **None had a violation.** The worst window is the highest 10-second p99 while five parties were healthy. A power loss is counted for each party.

| Faults | Cores | Calls | Worst window, ms |
|---|--:|--:|--:|
| 59 power losses, with the production set-up | 7 | 12,964 | 438 |
| 74 power losses, at 3,269 requests/s | 14 | 61,338 | 145 |
| two lying parties, at an RTT of 30 ms | 14 | 10,684 | 370 |
| two liars starve parties, and then flood | 14 | 5,848 | 367 |
| two liars and 48 power losses, with only four windows to judge | 14 | 10,045 | 133 |
| 17 partitions | 7 | 10,427 | 498 |
| a refresh beside wiped and restored disks | 7 | 9,295 | 515 |
| wiped parties at 439,062 entries, and 12 power losses | 7 | 13,568 | 225 |
| three parties of `de5420b3`, a refresh, a partition and 25 power losses | 7 | 17,959 | 572 |
| the upgrade from `de5420b3` to version 6, and 55 power losses | 7 | 18,525 | 387 |

Nine of them carried 600 to 760 requests a second. I then ran the same checker with two lying parties at 6,349 requests/s on 20 cores: 335,916 receipts, no violation, and a worst window of 840 ms.

## Runs that did not pass

- Three trials with lying parties at `f993be6a` broke only the latency rules, with worst windows of 2.3 and 2.9 s, and refusals on seven cores. The machine's load average was 108 to 182. The same seed passed on quiet cores, but with a later commit, so the load is not isolated as the cause.
- A refresh beside a party that corrupts its ceremony messages did not finish in two runs, which have no verdict. In the second, the status showed that the cluster could sign, and that the ceremony waited for the liar's acknowledgement. A refresh needs all seven parties, and three operators can cancel it.

## Not covered

The records lack the full 12,000 requests/s, limited links, a rejoin by snapshot and the replacement of a party. The [benchmarks](release-figures.md#against-the-fifth-version) of a slightly earlier commit have the first two.
An earlier check at `852cd2d9`, with 15 records and about 500 power losses, had rejoins at 1.2 million entries and a departure, and found no wrong answer either.
