# The whole cluster on one machine

All figures come from an otherwise idle 32-core virtual machine: AMD EPYC, 125 GiB, and ext4 on a virtual disk that wrote 380 MB/s
and took 0.2 ms for a synchronous 4 KiB write. Each table comes from a new instance, whose host had other tenants. Seven replicas,
seven signers, the gateway and the load generator share the cores. Loads use 2,000 Zipf keys, 300-byte mean messages and fsync.

V is one `ed25519.Verify`. `custody bench` timed it at about 61 µs in most runs, but at up to 99 µs in others, which understates
the multiple that it prints. This page divides by 61 µs throughout. An infinite p99 means that over 1% of the requests were missed.

## Result

`scripts/benchmark BINARY` ran three times on each build, alternately, with no warm-up: `baseline` (47d7fc5) and 4007791, whose
product code is that of 9e5838a. Each load lasts 8 s. No answer was wrong. Cells list the runs in order. In the first `baseline` run
the virtual CPUs waited 162 s in all for the host, against 3 to 30 s in the other five.

| Case | Figure | `baseline` | 4007791 | Target |
|---|---|---|---|---|
| 12,000/s, SDK | p50, ms | 105; 85; 73 | 30; 30; 30 | |
| | p99, ms | 206; 162; 178 | 46; 45; 45 | 70 |
| | CPU a signature, µs | 1,953; 1,995; 1,997 | 947; 959; 969 | |
| | peak RSS of a replica, MiB | 149; 146; 146 | 160; 160; 164 | 1,024 |
| | peak RSS of a signer, MiB | 83; 90; 88 | 108; 77; 107 | 256 |
| 12,000/s, gateway, single calls | p50, ms | 3,623; 1,897; 681 | 32; 31; 31 | |
| | p99, ms | ∞; ∞; 1,555 | 133; 127; 127 | 70, **missed** |
| | misses | 3,820; 5,435; 0 | 0; 0; 0 | |
| 12,000/s, one hot key | p50, ms | 375; 87; 63 | 29; 28; 29 | |
| | p99, ms | 891; 213; 174 | 80; 101; 80 | as with 2,000 keys, **missed** |
| 12,000/s, 30 ms RTT | p50, ms | 267; 265; 252 | 206; 206; 208 | |
| | p99, ms | 323; 313; 292 | 230; 228; 232 | 250 |
| 12,000/s, 80 ms RTT | p50, ms | 569; 569; 552 | 490; 495; 495 | |
| | p99, ms | 635; 635; 610 | 536; 536; 542 | 550 |
| 24,000/s, two parties killed beforehand | p50, ms | 2,014; 1,524; 1,034 | 46; 45; 46 | |
| | p99, ms | ∞; ∞; 1,823 | 72; 70; 75 | 1,000 |
| | misses | 38,880; 14,735; 0 | 0; 0; 0 | |
| 15,000 payouts of 321 bytes, loopback | s | 1.45; 1.33; 1.22 | 0.68; 0.69; 0.66 | 1 |
| the same at 30 ms RTT | s | 1.50; 1.47; 1.42 | 0.80; 0.79; 0.82 | 1 |
| 2,000 keys, cluster set-up included | s | 2.53; 2.14; 1.97 | 1.68; 1.63; 1.58 | 5 |
| highest rate with p99 under 1 s | offered, /s | 12,000; 16,000; 16,000 | 52,000; 56,000; 56,000 | 60,000, **missed** |
| | goodput, /s | 11,899; 15,826; 15,813 | 49,357; 52,945; 53,460 | |
| | CPU a signature, µs | 1,952; 1,625; 1,630 | 510; 488; 477 | |
| | the same in V | 32.0; 26.6; 26.7 | 8.4; 8.0; 7.8 | 6, **missed** |
| | peak RSS of a replica, MiB | 140; 161; 158 | 245; 247; 251 | |
| | peak RSS of a signer, MiB | 43; 99; 70 | 82; 112; 80 | |
| twice that rate | goodput, /s | 17,421; 18,003; 19,443 | 47,941; 53,080; 52,448 | 90% of the peak |
| | p50, ms | 1,860; 2,117; 1,974 | 2,203; 2,458; 2,270 | |
| | p99 of refusals, ms | not reported | 730; 1,065; 806 | fast, **missed** |
| | peak RSS of a replica, MiB | 195; 204; 200 | 277; 283; 260 | bounded |
| | peak RSS of a signer, MiB | 138; 157; 150 | 112; 110; 81 | bounded |

The search for the highest rate bisects in steps of 4,000/s, on a new cluster for each probe. Its probes, as offered rate: p99 in ms:

| Run | `baseline` | 4007791 |
|---|---|---|
| 1 | 32,000: ∞; 16,000: 1,718; 8,000: 95; 12,000: 213 | 32,000: 85; 48,000: 187; 56,000: 1,408; 52,000: 667 |
| 2 | 32,000: ∞; 16,000: 847; 24,000: ∞; 20,000: 2,458 | 32,000: 86; 48,000: 178; 56,000: 918; 60,000: 1,326 |
| 3 | 32,000: ∞; 16,000: 654; 24,000: ∞; 20,000: ∞ | 32,000: 86; 48,000: 262; 56,000: 681; 60,000: 1,555 |

An 8-second probe passes slightly above capacity, because the queue has no time to grow. Goodput peaks at 51,000 to 53,500/s, so
56,000/s is not sustainable. 48,000/s for 30 s held in two of three runs (last table). At twice the rate, goodput is 94 to 100% of
the same run's peak.

One run of `scripts/benchmark BINARY keys` on 4007791 generated 100,000 keys in 41.5 s (target 180 s), with a peak RSS of 119 MiB
in a signer and 233 MiB in a replica.

Three misses were not investigated:

- The gateway's p99 is nearly three times the SDK's, at the same p50. Its 8 s include opening the HTTP connections.
- The hot key has the same p50 and CPU time as 2,000 keys, but a higher p99. It runs third on its cluster, so the script does not
  separate the key from the age of the cluster.
- The SDK refuses a call without sending it, so the refusals' latency is probably the load generator running behind its schedule
  on saturated cores.

## The bottleneck is CPU

Single runs at 60,000/s for 4 s on 976848b, where `GOMAXPROCS` applies to every process of the cluster:

| Variant | Goodput, /s | p99, ms | Replicas + signers, µs |
|---|---|---|---|
| default | 40,633 | 2,203 | 255 + 387 |
| `GOMAXPROCS=4` | 50,192 | 891 | 192 + 282 |
| `GOMAXPROCS=8` | 50,057 | 1,098 | 194 + 318 |
| data in tmpfs | 52,388 | 1,004 | 193 + 341 |
| 100 requests a call | 48,679 | 1,436 | 204 + 363 |
| `GOMAXPROCS=4` and 100 requests a call | 56,899 | 292 | 182 + 262 |

The cores spent at most 3% of the time in I/O wait, and tmpfs did not reach the target either, so the disk is not the limit. The
load generator takes about 45 µs a request, under a tenth of the total. Servers and generator together take about 530 µs, which
allows 60,000/s only with all 32 cores fully used; the machine stayed 10 to 20% idle, the start and end of each load included.

Single runs for 6 s on 170a745:

| `GOMAXPROCS` of cluster; generator | p99 at 50,000/s, ms | Goodput at 60,000/s | p99, ms | Replicas + signers, µs |
|---|---|---|---|---|
| 32; 32 | | 39,433 | ∞ | 267 + 406 |
| 32; 6 | 1,618 | 43,281 | ∞ | 228 + 390 |
| 5; 6 | 390 | 55,104 | 814 | 181 + 290 |
| 4; 32 | | 50,731 | 1,154 | 192 + 291 |
| 4; 6 | 316 | 48,591 | ∞ | 194 + 304 |
| 3; 6 | 254 | 51,292 | 1,480 | 185 + 287 |

With the default, signers produced 5.4 shares for each receipt, against 4.1 with `GOMAXPROCS=4` and a minimum of 4. The likely cause
is that 224 signer workers delay the replicas, late sessions are hedged, and the hedges add load. No profile confirms this.

## Limit only the signers

Since 9e5838a, `custody dev` passes `--cores` to each signer: the cores divided by the number of signers, so 5 here. A flag survives
a restart from the command in `dev.json`, unlike an environment variable. Replicas keep all cores, because the public log API derives
its CPU budget from `GOMAXPROCS`. Limiting them too made no clear difference, in alternating 6-second runs on a busier host:

| Variant | p99 at 50,000/s, ms | Goodput at 60,000/s |
|---|---|---|
| `GOMAXPROCS=5` everywhere (170a745) | ∞; 806; 427 | 43,211; 47,277; 48,564 |
| signers only (9e5838a) | 965; 1,065; 839 | 46,207; 47,949; 44,959 |

The change by itself, alternately at 48,000/s for 30 s:

| Figure | Before (85ca6f6) | After (9e5838a) |
|---|---|---|
| p50, ms | 1,450; 158; 242 | 382; 123; 116 |
| p99, ms | ∞; 382; 994 | 1,651; 273; 247 |
| misses | 18,953; 0; 0 | 0; 0; 0 |
| CPU a signature, µs | 605; 509; 530 | 526; 504; 499 |
| peak RSS of a signer, MiB | 188; 134; 144 | 83; 110; 80 |

It won each pair, but the ranges overlap except for memory. The single runs above suggested a gain of a quarter in rate;
these runs do not confirm that much. Larger SDK envelopes were not tried.

## After the last fix

`baseline` against 47e39cb, alternately, on another such machine, loopback cases only, with loads of 5 s. Each cell lists three runs.

| | `baseline` | 47e39cb |
|---|---|---|
| SDK at 12,000/s, p99 in ms | 564, 217, 286 | 54, 70, 53 |
| gateway, single calls | 5,669, 4,377, 3,481 | 187, 172, 131 |
| one hot key | 228, 257, 232 | 48, 55, 58 |
| 24,000/s with two parties killed | over 1% missed in all | 104, 124, 110 |
| 15,000-payout file, s | 1.48, 1.38, 1.28 | 0.69, 0.75, 0.70 |
| CPU a signature at 12,000/s, µs | 1,973, 1,920, 1,910 | 1,024, 1,038, 1,004 |

Both commits were slower than in the first comparison, which suggests a busier host; shorter runs also give the start more weight. The hot key ran
before the first snapshot this time and was no slower, which supports the guess that the snapshot caused its earlier p99.
