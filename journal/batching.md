# The cost of envelopes and blocks

The six-delay path cost 1,190 µs a signature at 12,000/s and 30 ms RTT, half of it in the replicas. At saturation they need only
about 150 µs, so most of that is paid for each envelope and block. There were 170 envelopes and 100 blocks a second, and a request
waited for both: up to 6 ms in the SDK, and up to 10 ms at the leader.

All figures are from a quiet 32-core AMD EPYC virtual machine: `custody bench` for 4 s on a new cluster of 2,000 keys, three alternating
runs of each variant, as median (range). CPU is in µs a signature, `bench` included. V is 61 µs, but single runs measured up to 105 µs.
"Later p99" is the range of the p99 of each second after the first.

## What was kept

Each row adds to the one above. Scalar build, 12,000/s, 30 ms RTT.

| Change | CPU | Replicas | p50 | p99 | Later p99 |
|---|---|---|---|---|---|
| before | 1,193 (1,176–1,281) | 594 | 122 | 147 (147–273) | 129–141 |
| an envelope every 14 ms, which the leader can propose at once (d7f5c04) | 997 (981–1,004) | 464 | 119 | 164 (152–200) | 128–147 |
| socket reads and writes as raw system calls (e3076b1) | 906 (905–906) | 425 | 118 | 143 (141–163) | 129–137 |
| removed again: a timerfd in the delay proxy (00e0d3b) | 931 (925–933) | 440 | 118 | 143 (139–164) | 128–133 |
| removed again: zero padding ahead of the vote log's appends (cd97447) | 935 (905–941) | 443 | 118 | 150 (140–155) | 127–136 |
| `custody dev` gives each replica 5 cores, not 32 (ecebc9b) | 881 (863–902) | 400 | 117 | 139 (133–156) | 128–132 |

I expected the timerfd to remove half a millisecond from each hop, and the padding to halve each fsync. Neither moved the ordering
stage from 54 ms, and the timerfd raised the proxy's CPU time by half. The last row helps only where parties share a machine.

The p99 of these short runs is set by the first second. At c284417 that second had a p99 of 129 to 155 ms; in the first row it has 172 to
310 ms. The cause of that change was not found.

## Latency against CPU

On c284417, with a fixed gap between envelopes:

| Variant | CPU | Replicas | p99 |
|---|---|---|---|
| unchanged | 1,147 (1,121–1,278) | 575 | 128 (127–146) |
| 16 ms | 914 (848–934) | 409 | 133 (132–135) |
| 16 ms, a 128 MiB ballast in replicas, refills of 256 nonces | 872 (825–973) | 385 | 136 (132–141) |
| 16 ms, the ballast, `GOMAXPROCS` 4, 2 and 8 in replica, signer and `bench` | 814 (787–892) | 345 | 133 (133–139) |
| 16 ms, the ballast, the refills, `GOMAXPROCS` 2, 2 and 4 | 751 (734–791) | 305 | 137 (136–140) |
| 16 ms, the ballast, sessions of 256, `GOMAXPROCS` 1 in replicas | 738 (711–752) | 263 | 141 (141–144) |

All of these miss 130 ms, so the gap is 14 ms. The ballast also added 90 to 200 MiB to a replica.
On the final code with `GOEXPERIMENT=simd`, refills and sessions of 256 in place of 64 and 128 gave 790 (779–803) µs against
854 (831–951), but a p50 of 119 against 117 ms. Latency comes first, so they were not kept.

## Other cases after the changes

| Case | Build | Result |
|---|---|---|
| 80 ms RTT | scalar, before the two removals | 872 µs; p99 313 (307–333) ms; later p99 281–286 ms |
| loopback | simd | 838 µs; p99 37 (36–41) ms |
| each party's replica and signer pinned to one core, 30 ms RTT | scalar, before the two removals | no miss; p99 350 (343–367) ms |
| the same | simd | no miss; p99 310 (284–320) ms |
| 72,000/s offered in single calls | simd | 39,000 (34,600–43,200)/s at 663 µs |
| 120,000/s offered in calls of 100, refills and sessions of 256 | simd | 52,100 (51,700–55,100)/s at 542 µs |
| an idle replica | simd | 1.17 (1.13–1.20)% of a core |

The simd build's signers cost 303 µs against 323 µs. I did not check that it selected the vector backend.
