# Goodput with AVX-512, and each cost beside its floor

## Problem

The goals against `9c60989` were twice the goodput on the same cores with AVX-512, and 0.6 times the CPU time at 12,000/s on 32 cores. [Earlier work](server-cpu-time.md) had reached 1.3 to 1.6, and 0.62.
A saturated cluster took 107 µs a signature, and twice the goodput needs about 80.

## Method

`custody dev` and `custody bench` shared eight virtual cores of an AMD EPYC (Zen 5), with the data on tmpfs. Other work kept the host's load average between 30 and 105, and **one build's CPU time varied from 75 to 110 µs**.
So each change is judged by its own functions in profiles of the CPU clock, which include the kernel, or by a microbenchmark. A measured run follows 4 s of the same load, because the first write to a page is slow in
these virtual machines. In one profile of a cold run it took 8 µs a signature.

## Each change

The figures are µs a signature over all processes, in one profile before and one after.

| Change | Commit | Before | After |
|---|---|--:|--:|
| Nonces use 8-bit windows. One permutation of 16-bit values looks up 32 lanes, and digits of ±1/2, ±3/2, … need no identity. | `d09783e5` | 8.7 | 6.7 |
| Scalars are four plain words. The library spent a multiplication on each conversion from or to bytes. | `d09783e5` | 4.1 | about 1.5 |
| Batches hold affine points, the signers check R on the witnesses, and a counting sort orders the buckets. | `d09783e5` | 11.3 | 10.2 |
| The hash of an envelope of version 3 covers its commitments in place of its messages, and the SDK always uses that version. | `b10261bc` | 2.5 | 1.5 |
| A filter's cache misses overlap, and its blocks are cache lines. | `79b06e3c` | 1.75 | 1.5 |
| A memtable is nearly in order, so an insertion sort replaces the general one. | `79b06e3c` | 0.37 | under 0.1 |
| The payout check compares member names as words. | `79b06e3c` | 2.1 | 1.85 |
| A small response of the gateway has a length. Its last chunk had taken a second system call. For a single call: | `79b06e3c` | 5 | 0 |
| A point formula calls the field kernels without choosing the backend in between. A doubling of the prototype, in ns: | `6ee41735` | 125 | 109 |
| A flushed memtable is reused. | `f9ef3dc3` | 0.43 | not timed |

Together with the other changes of that time, goodput rose from 62.1, 69.0 and 72.8 to 82.0, 90.2 and 87.3 thousand a second, in alternating runs of `d15ddeb` and `1b91a1d5`.

## Failures and wrong guesses

- **Huge pages for a replica's heap were slower:** 76 and 78 µs against 74 and 69, with both clusters running at once. An earlier pair, in which the hedges differed, had suggested a gain of 5%.
- **Reordering the field multiplication gained 2% of an addition.** The processor multiplies two vectors a cycle, so the kernel's floor is 8.6 ns, and it takes 13.2. Without its carries it takes 8.8.
  Carrying each column at once gave 12.3 ns, but slower squares. Interleaving two multiplications gave 10.7 ns in a throwaway test, and needs 27 registers, of which Go allocates 15.
  In the slower samples, presumably with the core's other thread busy, the old and the new order both took 16 ns. Neither was kept.
- **A shorter lookup chain and an inlined bit reader in the text decoder gained nothing:** 711 to 808 ns a payout against 627 to 747, and 566 to 693 against 582 to 802 for private payouts.
- **Prefetching an envelope's IDs gained nothing.** I had blamed them for the time in the key table, whose own pages are what misses the cache.
- **Nine-bit windows** would save 7% of the nonces' instructions by count, for a table of 688 KB in place of 393. They were not built.
- **Shorter weights, and hashing witnesses in place of points,** would each save over 1 µs. The first weakens the check and the second changes the scheme, so neither was built.
- **One copy of each vote** on a path without loss would save about 7% at 12,000/s, by estimate. A socket that stalls would then delay a block, so it was not built.

## Secrets

The new lookup and the scalar arithmetic have no bounds to prove beyond those in their comments: an entry's limbs have 51 bits, and tests compare the scalars with `math/big` at each carry. The field kernels are unchanged.
In the disassembly, their conditional jumps test only the stack bound, loop counters, term counts and a window's position. None has a masked access, a gather or a move from a vector to a general register.
The erasure tests cover the new temporaries. The review found one older gap: the tables were built at their first use, which could grow the stack after secrets had been on it. They are now built before.

The timing test now also times the hashes and the scalars by themselves, which makes its control far stronger. These are Welch's |t| for a zero and for a fixed secret, and then for the control, against a threshold of 4.5.
Each is one run of 150,000 samples at a load average of 60, with the code of `d09783e5`.

| Backend | Witnesses | Hashes | Scalars |
|---|---|---|---|
| AVX-512 | 1.8, 1.4; 76 | 1.5, 1.3; 300 | 0.9, 1.5; 651 |
| AVX2 | 1.5, 0.7; 56 | 1.8, 1.4; 782 | 3.4, 1.8; 1,402 |
| scalar | 1.3, 1.1; 15 | 3.0, 3.1; 194 | 2.1, 1.3; 345 |

## Result

The runs alternate, and the new build is `1b91a1d5`. Rates are in thousands a second. No answer was wrong.

| | `9c60989` | Now | Ratio of medians | Goal |
|---|---|---|--:|--:|
| goodput, AVX-512, eight cores | 46.3, 43.5, 52.3, 47.2, 53.3, 47.5 | 93.8, 72.6, 70.4, 83.1, 102.2, 81.7 | **1.74** | 2 |
| the same at `7c9edbd3`, with the earlier credits | 45.5, 44.8, 49.0 | 81.5, 80.9, 79.4 | **1.78** | 2 |
| the same with UUIDs and IBANs | 37.3, 38.0, 40.1 | 74.3, 73.1, 74.1 | **1.95** | 2 |
| the same as private payouts | | 71.1, 67.9, 56.4 | | |
| goodput, only AVX2, ten cores | 17.1, 17.1, 19.6, 19.6, 18.6, 18.7 | 37.7, 36.8, 39.5, 39.8, 41.0, 41.7 | 2.13 | 1.7 |
| the same with UUIDs and IBANs | 15.9, 18.3, 17.6 | 35.6, 39.6, 40.5 | 2.25 | 1.7 |
| µs at 12,000/s, only AVX2, 32 cores | 612, 590, 608 | 371, 361, 357 | 0.59 | 0.6 |
| the p99 of those, ms | 137, 137, 136 | 152, 150, 150 | +13 | +20 |
| µs at 12,000/s, AVX-512, eight cores | 307, 260, 319 | 201, 171, 198 | **0.64** | |
| the p99 of those, ms | 144, 134, 146 | 146, 143, 146 | +1 | |

The run with 102.2 had no miss, so it may not have been saturated. In these overloads, accepted calls had a p99 of 0.7 to 0.9 s with the earlier credits, and of 1.1 to 1.9 s with the later ones. `9c60989` had 1.1 to 1.5 s.

Vault 2.0.1 Transit ran after each pair of the first two rows, for 6 s, as `peers local vault --payouts --batch-size 20`. Its rate includes the time to answer its backlog.

| | Beside the first row | Beside the second |
|---|---|---|
| with a file audit log on tmpfs, 110,000/s offered | 86.1, 81.2, 69.0, 75.9, 80.8, 70.1 | 84.0, 80.6, 80.5 |
| without an audit log, 160,000/s offered | 126.1, 124.4, 126.6, 133.2, 133.8, 118.1 | 127.1, 130.3, 111.2 |

Custody was ahead of the audited node in six of nine rounds, and the medians of the first column differ by 5%, which is within the noise. It was never near the node without an audit log.

The next table has private payouts with UUIDs through `POST /v1/payouts`, at a round trip of 30 ms. It gives the µs of the servers and the gateway together, and then of the gateway.

| | `d15ddeb` | `7c9edbd3` | Vault with an audit log |
|---|---|---|---|
| 8,000 single calls a second | 381, 387, 379; 182, 186, 179 | 339, 372, 353; 162, 177, 169 | 632, 631, 596 |
| 16,000/s in calls of 100 | 212, 229, 214; 49, 52, 50 | 205, 230, 197; 46, 52, 44 | |

## What remains

The table has µs a signature, from one saturated profile of 104 µs on the busy host. The client is the SDK with the load generator. The last column is one profile of 204 µs at 12,000 single SDK calls a second.
A floor of arithmetic is its multiplications at 8.6 ns for eight lanes, and that of a hash is the time of its kernel. The other floors are estimates for these formats.

| Work | Replicas | Signers | Client | Floor | What was tried, and what separates them | At 12,000/s |
|---|--:|--:|--:|--:|---|--:|
| nonces, with their seeds | | 9.2 | | 3 | 32 additions of 7 multiplications each; wider windows and another order of the kernel gain little | 11.2 |
| the sums of the batch checks | | 8.1 | 1.7 | 2.3 | 48 additions an item; loading the terms takes a fifth | 12.2 |
| computing R | | | 6.3 | 2.3 | 250 doublings, which no two signatures can share | 6.2 |
| validating and encoding points | | 3.0 | 1.3 | 1 | conversions between limbs and bytes | 4.8 |
| binding factors, challenges and shares | | 3.7 | 0.8 | 2.3 | 39 blocks of SHA-512 | 4.7 |
| the gate, and the SDK's proofs | | 2.8 | 0.5 | 1.3 | copies and padding around the hashes | 3.5 |
| frames | 5.3 | | 0.9 | 3 | A prefix code is serial. Tuning its loop gained nothing. | 6.0 |
| commitments and the envelope's hash | 1.8 | | 0.4 | 1.3 | The SDK hashes each envelope twice. | 2.3 |
| payout checks and keys | 3.5 | | | 1.5 | cache misses in the key table | 4.6 |
| sequencing and the tree | 7.9 | | | 3.5 | Compression takes 1, and the chunks' digests are serial. | 9.8 |
| the request ID index | 6.7 | | | 3 | **11.5 after two million payouts**, during a large merge. Each merge builds a filter again, and each run costs a query. | 5.0 |
| TLS, protobuf, transport and relay | 6.4 | 1.8 | 1.2 | 3.5 | About 5 KB are encrypted once and copied eight times. | 25.2 |
| consensus and checkpoints | 2.5 | 0.6 | 0.2 | 1.5 | paid for each block | 18.8 |
| the kernel: sockets, files and interrupts | 5.3 | 1.1 | 1.1 | 3 | At 12,000/s each vote goes to six peers on two sockets. | 26.5 |
| allocation, collection and page faults | 4.4 | 2.0 | 5.8 | 2 | A replica allocates 1.7 KB a payout, at 20 places. Huge pages were slower. | 19.4 |
| the scheduler | 0.5 | 0.4 | 0.4 | 0.5 | At 12,000/s each message wakes a thread. | 22.4 |
| the SDK's calls | | | 1.9 | 1 | a goroutine, a timer and a channel for each call | 7.6 |
| the load generator | | | 3.8 | | It is unchanged on purpose, and also builds the refused payouts. | 8.6 |
| other | 0.5 | 0.3 | 0.2 | | | 5.4 |
| **all** | **45** | **33** | **27** | **36** | | **204** |

The curve arithmetic takes over three times its floor. A factor of 1.5 is the multiplication kernel, and the rest is additions, lookups, conversions and a core that two threads share.
`archsimd` lacks the 52-bit multiply-add in Go 1.26 and 1.27. No remaining step that I found is worth more than 1%, except in the index of a longer log, and the goal needs 13%.

A single private payout costs the gateway about 165 µs. Of those, `net/http` with its system calls takes about 60, the SDK 45, reading and checking the payout 25, and the scheduler and collector 25.

## A later pass

A new saturated profile was as flat: outside `crypto` and the system calls, no function had more than 5% of a replica's time. The pass improved [lookups](lookup-cpu-time.md#restart-points-and-a-faster-skip) and striped connections, and **not the goodput**.

**`custody dev --rtt` never uses stripes**, because its proxies leave the kernel's round trip short. So the profiles above omit the `getsockopt` before each write to a stripe, which woke the runtime's monitor thread as `directConn` avoids.
It is now a raw system call. `perf` is refused inside the namespace of `test/packetnet`, so the table has only CPU time: µs a signature at 12,000/s on the emulated reference network, in alternating runs. The signers' code is the same, and shows the host's noise.

| | Replicas | Signers | Replicas over signers |
|---|---|---|---|
| before | 160, 160, 152 | 50.0, 49.2, 49.2 | 3.20, 3.24, 3.09 |
| **raw `getsockopt`** | 152, 143, 142 | 50.0, 47.1, 47.5 | 3.03, 3.04, 2.98 |
| also one goroutine for each stripe, in place of one for each chunk | 161, 160, 147 | 53.5, 51.1, 46.7 | 3.01, 3.14, 3.15 |

So the raw call saves about 5% of a replica's time, which is near the noise. These gained nothing, and were not kept:

- **The goroutine for each stripe**, in the last row. It was meant to save the growth of a new stack inside TLS.
- **Pooling the filters' builders.** Building filters is half of the index's CPU time, and a used builder took 31 to 50 ns a key against 49 to 93. But `BenchmarkBackfill` with 4 million pairs took 516, 479 and 559 ns a pair against 520, 423 and 497.
- **`GOMAXPROCS=2`** at 12,000/s. The replicas took 117 and 114 µs against 108 and 110, although the scheduler and its monitor are 18% of their time.
- **Merging four runs in place of two** was only calculated: a quarter fewer filter builds, and half as many runs again for each query.

These are the last alternating runs against `9c60989`, with AVX-512 on eight cores and a load average of 16 to 260.

| | `9c60989` | `a80ecb28` | Ratio of medians | Goal |
|---|---|---|--:|--:|
| goodput, thousands a second | 48.0, 49.5, 53.1 | 81.7, 76.9, 79.6 | **1.61** | 2 |
| µs of those | 167, 159, 143 | 98, 98, 97 | 0.62 | |
| µs at 12,000/s | 266, 280, 281 | 186, 209, 211 | **0.75** | 0.6 |
| the p99 of those, ms | 139, 136, 179 | 146, 172, 171 | +32 | +20 |

All are worse than the earlier results. Other work started during the last two pairs at 12,000/s, and the first pair has 0.70 and +7 ms.
To look for a regression, `1b91a1d5` and this build then ran at the same time on the same cores, at 12,000/s. They took 191, 176 and 181 µs, and 191, 179 and 175. The host was overloaded in the last two of those. Their goodputs were not compared.
