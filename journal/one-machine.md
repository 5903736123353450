# The whole cluster on one machine

## Commit 3ac3e75 beside 0bf4ecd, vector arithmetic

`DURATION=5s scripts/benchmark BINARY capacity` ran alternately on 32 idle cores of a busier host than those below, with 101 to 160 s of steal time in each run of about a minute.

| Figure | 0bf4ecd | 3ac3e75 |
|---|---|---|
| highest rate, 1,000/s | 40; 40; 44 | 64; 60; 64 |
| CPU a signature there, µs | 597; 609; 600 | 335; 352; 335, or 3.9 to 4.3 V |
| twice that rate in single calls: accepted p99, ms | 3,247; 3,551; 3,808 | **3,280**; 1,540; **2,688** |
| p99 of the refusals, ms | 1,936; 1,602; 2,181 | 2,911; 1,076; 1,974 |

On that machine, three alternating runs at 12,000/s on loopback gave 97c0637 and 3ac3e75 the same p50 of 26 to 27 ms. The p99 rose from 39, 38 and 37 ms to 46, 41 and 45 ms, perhaps through the more frequent snapshots.

## Commit 495899d beside 6d969cb, scalar arithmetic

`DURATION=5s scripts/benchmark BINARY` of 495899d ran three times on each build, alternately, with no warm-up, on an otherwise idle virtual machine
with 32 AMD EPYC cores. Both were built with `GOEXPERIMENT=simd`, but the machine lacked AVX-512, so rates and CPU times are not comparable with the
vector runs below. No answer was wrong. Cells list the runs in order. The host was contended during the first pair.

| Case | Figure | 6d969cb | 495899d |
|---|---|---|---|
| whole run | steal time, % | 24.7; 0.03; 0.06 | 11.9; 0.04; 0.17 |
| highest rate with p99 under 1 s and no miss | 1,000/s | 12; 56; 56 | 28; 60; 60 |
| | CPU a signature, µs | 1,007; 519; 531 | 455; 497; 455 |
| | the same in `ed25519.Verify` times | | 5.9; 5.3; 4.8 |
| twice that rate | accepted p99, ms | 1,701; 1,353; 1,313 | 974; 1,408; 1,339 |
| | goodput, 1,000/s | 20; 46; 45 | 50; 50; 54 |
| 12,000/s, 30 ms RTT | p50, ms | 191; 116; 116 | 158; 123; 125 |
| | p99, ms | 536; 144; 155 | 226; 140; 143 |
| 12,000/s, 80 ms RTT | p50, ms | 292; 270; 270 | 295; 273; 275 |
| | p99, ms | 775; 301; 295 | 431; 292; 301 |
| 12,000/s, loopback | p50, ms | 873; 22; 21 | 47; 38; 40 |
| | p99, ms | 2,507 (455 misses); 43; 61 | 98; 55; 58 |
| | CPU a signature, µs | 1,334; 743; 791 | 673; 542; 588 |
| the same through the gateway | p99, ms | 3,447; 45; 39 | 3,623; 59; 64 |
| the same with one hot key | p99, ms | 629; 37; 43 | 127; 52; 54 |
| 24,000/s, two parties killed | p99, ms | ∞; 52; 53 | 275; 68; 68 |
| 15,000-payout file | s | 2.92; 0.65; 0.56 | 1.24; 0.50; 0.56 |
| the same at 30 ms RTT | s | 1.40; 0.62; 0.60 | 0.92; 0.52; 0.54 |
| new cluster with 2,000 keys | s | 2.87; 1.82; 1.89 | 2.52; 2.70; 2.70 |
| highest RSS in any case | replica, MiB | 226; 244; 242 | 285; 270; 283 |
| | signer, MiB | 119; 119; 122 | 128; 129; 123 |

In the two uncontended pairs, 495899d needs 26 to 27% less CPU time at 12,000/s, but **its loopback p50 is 16 to 19 ms higher**.
The cause was not investigated. Every run misses the targets of 110,000/s, 2.3 verification times, 480 µs at 12,000/s and 0.4 s for the file.

| Run | Probes, as offered rate in 1,000/s: p99 in ms |
|---|---|
| 6d969cb, run 1 | 64: ∞; 32: ∞; 16: 1,055; 8: 69; 12: 289 |
| 495899d, run 1 | 64: ∞; 32: 1,974; 16: 547; 24: 83; 28: 77 |
| 6d969cb, run 2 | 64: ∞; 32: 70; 48: 237; 56: 610; 60: 1,450 |
| 495899d, run 2 | 64: 1,201; 32: 83; 48: 536; 56: 767; 60: 994 |
| 6d969cb, run 3 | 64: ∞; 32: 79; 48: 490; 56: 471; 60: ∞ |
| 495899d, run 3 | 64: ∞; 32: 97; 48: 414; 56: 909; 60: 965 |

## Commit fd41816 beside both releases

Seven replicas, seven signers, the gateway and the load generator shared an otherwise idle virtual machine with 32 AMD EPYC cores and AVX-512.
All three commits were built with `GOEXPERIMENT=simd`, and fd41816 reported the vector backend. The script of fd41816 ran three times on each,
alternately, with no warm-up: `DURATION=5s scripts/benchmark BINARY`. No answer was wrong. Cells list the runs in order.

V is one `ed25519.Verify`. Sampled under load by fd41816, it took 75 to 83 µs. The releases do not sample it under load and got 51 to 93 µs,
so their multiples are left out. The host had other tenants: steal time reached 13%, 0% and 12% in the three runs of fd41816. The releases do not report it.

| Case | Figure | 0bf4ecd | 6d969cb | fd41816 | Target |
|---|---|---|---|---|---|
| highest rate with p99 under 1 s and no miss | 1,000/s | 56; 56; 64 | 68; 80; 80 | 84; 92; 60 | 110, **missed** |
| | CPU a signature, µs | 503; 496; 475 | 341; 347; 338 | 302; 305; 329 | |
| | the same in V | | | 3.9; 3.9; 4.2 | 2.3, **missed** |
| the same with `--payouts` | 1,000/s | | | 92; 96; 92 | |
| | CPU a signature, V | | | 3.6; 3.5; 3.6 | |
| 12,000/s, 30 ms RTT | p50, ms | | 116; 114; 114 | 123; 122; 124 | |
| | p99, ms | | 161; 146; 155 | 155; 174; 166 | at most 10% more |
| 12,000/s, 80 ms RTT | p50, ms | | 270; 267; 267 | 275; 273; 273 | |
| | p99, ms | | 289; 289; 289 | 292; 286; 295 | at most 10% more |
| 12,000/s, loopback | p50, ms | | 22; 19; 19 | 30; 26; 28 | |
| | p99, ms | | 59; 48; 54 | 61; 51; 57 | |
| | CPU a signature, µs | | 911; 812; 799 | 600; 557; 577 | 480, **missed** |
| the same through the gateway | p99, ms | | 46; 38; 32 | 79; 45; 57 | |
| the same with one hot key | p99, ms | | 45; 31; 31 | 42; 36; 49 | |
| 24,000/s, two parties killed | p99, ms | | 59; 44; 40 | 50; 44; 58 | |
| 15,000-payout file | s | | 0.55; 0.46; 0.53 | 0.49; 0.49; 0.58 | 0.4, **missed** |
| the same at 30 ms RTT | s | | 0.63; 0.61; 0.60 | 0.52; 0.61; 0.62 | |
| new cluster with 2,000 keys | s | | 1.65; 1.70; 1.64 | 2.35; 2.39; 2.87 | 5 |
| highest RSS in any case | replica, MiB | 280; 294; 291 | 272; 287; 281 | 360; 372; 380 | 1,024 |
| | signer, MiB | 117; 109; 110 | 126; 127; 134 | 130; 129; 138 | 256 |

The median rate is 1.5 times that of 0bf4ecd, but the third run is below its neighbour: its first probe failed, with 6% steal time, and the
bisection does not return above a failed probe. A probe of 5 s also passes slightly above the sustainable rate.

At 30 ms the median p99 is 7% above that of 6d969cb, and the second pair 19%. The last second sets that p99. In the middle three seconds it is
132 to 139 ms against 122 to 127 ms. The p50 is 5 to 10 ms higher than in 6d969cb at every RTT.

The probes, as offered rate in 1,000/s: p99 in ms.

| Run | Probes |
|---|---|
| fd41816, run 1 | 64: 221; 96: 1,586; 80: 752; 88: ∞; 84: 775 |
| 6d969cb, run 1 | 64: 215; 96: ∞; 80: ∞; 72: ∞; 68: 123 |
| 0bf4ecd, run 1 | 64: ∞; 32: 93; 48: 226; 56: 667; 60: 1,154 |
| fd41816, run 2 | 64: 131; 96: 1,300; 80: 435; 88: 547; 92: 865 |
| 6d969cb, run 2 | 64: 99; 96: ∞; 80: 701; 88: ∞; 84: ∞ |
| 0bf4ecd, run 2 | 64: ∞; 32: 119; 48: 598; 56: 806; 60: 1,955 |
| fd41816, run 3 | 64: 1,326; 32: 69; 48: 90; 56: 134; 60: 139 |
| 6d969cb, run 3 | 64: 281; 96: ∞; 80: 730; 88: ∞; 84: ∞ |
| 0bf4ecd, run 3 | 64: 909; 96: ∞; 80: ∞; 72: ∞; 68: ∞ |
| fd41816 `--payouts`, run 1 | 64: 121; 96: 1,076; 80: 206; 88: 716; 92: 635 |
| fd41816 `--payouts`, run 2 | 64: 102; 96: 927; 112: ∞; 104: ∞; 100: ∞ |
| fd41816 `--payouts`, run 3 | 64: 164; 96: 1,380; 80: 402; 88: 974; 92: 856 |
| fd41816 on 10 cores | 64: 1,465; 32: 152; 48: 661; 56: 936; 60: 1,571 |

### Scalar arithmetic

The `rtt` group, alternately, on an idle machine without AVX-512. V was 60 to 74 µs without load.

| Figure | 6d969cb | c84a951 |
|---|---|---|
| p99 at 30 ms RTT, ms | 144; 156; 158 | 140; 144; 147 |
| p99 at 80 ms RTT, ms | 298; 298; 298 | 292; 323; 292 |
| CPU a signature at 30 ms RTT, µs | 817; 820; 839 | 595; 614; 572 |
| 15,000-payout file at 30 ms RTT, s | 0.70; 0.61; 0.64 | 0.52; 0.57; 0.55 |

### Overload

One SDK client, loads of 5 s, onset included. Latency counts from the scheduled send time, so it includes the generator's lateness.
**With single calls on shared cores, the bound of 2 s is missed.** Most of that time is lateness. The bound held wherever the generator kept its schedule.

| Case | Offered, 1,000/s | Accepted p99, ms | Lateness p99, ms | Goodput, 1,000/s |
|---|---|---|---|---|
| 0bf4ecd, twice its rate | 112; 112; 128 | 4,555; 5,031; 4,883 | | 52; 45; 54 |
| 6d969cb, twice its rate | 136; 160; 160 | 2,999; 3,215; 2,583 | | 51; 15; 35 |
| fd41816, twice its rate | 168; 184; 120 | 4,333; 3,183; 1,524 | 1,974; 2,247; 390 | 54; 77; 75 |
| the same with `--payouts` | 184; 192; 184 | 3,481; 5,502; 4,835 | 2,557; 4,693; 4,164 | 82; 73; 70 |
| fd41816, 2 x 84,000/s | 168 | 3,121; 3,413; 3,152 | 2,338; 2,532; 2,292 | 71; 61; 58 |
| 5 x 84,000/s | 420 | 12,442; 13,473; 14,735 | 11,376; 12,442; 13,077 | 55; 65; 68 |
| `--batch 20` | 168 | 1,480; 1,684; 1,787 | 53; 110; 48 | 118; 119; 127 |
| `--batch 20` | 420 | 856; 873; 865 | 74; 90; 105 | 115; 112; 114 |
| cluster on 10 cores, generator on 22, 2 x 56,000/s | 112 | 994; 909 | 149; 166 | 48; 48 |
| the same, 5 x 56,000/s | 280 | 5,557 | 4,206 | 35 |

The highest RSS in these runs was 485 MiB for a replica and 138 MiB for a signer.

### Other interfaces of fd41816

Loads are 12,000/s with `--payouts`.

| Figure | Runs | Target |
|---|---|---|
| a million payouts through `custody sign --policy`, s | 14.6; 16.3; 15.5 | |
| its peak RSS, and the gateway's, MiB | 764; 756; 752, and 562; 423; 464 | |
| p99 with 90% lookups (`--retries 0.9 --lookups`), SDK, ms | 39; 40 | |
| the same through the gateway, ms | 53; 67 | |
| CPU of the gateway process for a single call over HTTP/1.1, µs | 284; 297 | |
| the same with 90% lookups, µs | 299; 316 | |
| TCP payload bytes a payout, gateway to parties | 1,197; 1,197 | 1,350 |
| the same, parties to gateway | 724; 724 | 440, **missed** |
| the same, into a party: mean | 185; 185 | 215 |
| the same, into the busiest party | 261; 259 | 215, **missed** |
| the SDK's frames at 30 ms RTT, bytes out and in | 1,189; 1,196, and 679; 684 | |
| the same with `--uuids` | 1,308; 1,314, and 681; 684 | |

TCP bytes are differences of the counters of `ss -ti` on loopback, without the traffic between a replica and its own signer.

## Earlier commits

These figures come from an otherwise idle 32-core virtual machine: AMD EPYC, 125 GiB, and ext4 on a virtual disk that wrote 380 MB/s
and took 0.2 ms for a synchronous 4 KiB write. Each table comes from a new instance, whose host had other tenants. Seven replicas,
seven signers, the gateway and the load generator share the cores. Loads use 2,000 Zipf keys, 300-byte mean messages and fsync.

V is one `ed25519.Verify`. `custody bench` timed it at about 61 µs in most runs, but at up to 99 µs in others, which understates
the multiple that it prints. This section divides by 61 µs throughout. An infinite p99 means that over 1% of the requests were missed.

### Result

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

### The bottleneck is CPU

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

### Limit only the signers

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

### After the last fix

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
