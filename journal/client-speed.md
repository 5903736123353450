# Speed and overload of the clients

All runs are on a shared 32-core AMD EPYC machine. The load average is beside each figure; most are single runs. The signing
arithmetic got faster during this work, so compare only figures in the same row or table.

## Where the time goes

| Path | CPU for each request at 12,000/s | Largest parts |
|---|---|---|
| SDK and load generator | 70–80 µs | batch verification 32%, checkpoints 15%, scheduler 10% |
| gateway, batches of 1,000 | 33 µs | |
| gateway, single calls | 177 µs | `net/http` with its system calls, the SDK 22%, garbage collection 20% |
| `custody verify` | about 100 µs | `crypto/ed25519.Verify` 74%, JSON 12% |

The wrong guess was that 75 µs a request leaves 8 cores little margin at 60,000/s. Much of it is paid for each envelope or checkpoint.
`BenchmarkThroughput`, with full envelopes, gives 147,000–155,000/s in single calls and 192,000/s in batches with GOMAXPROCS=8
(load 46). It uses one key and one checkpoint, so it is an upper bound.

## Each change by itself

| Change | Before | After | Load |
|---|---|---|---|
| Streamed decoding in the gateway client: user time of `sign`, 15,000 rows | 0.55, 0.58 s | 0.27, 0.37 s | 46 |
| A 128 MiB ballast: gateway CPU for each single call | 276, 287 µs | 213, 240 µs | 25 |
| The same in `bench --via gateway` | 371, 397 µs | 288, 324 µs | 25 |
| The same in `bench` through the SDK, GOMAXPROCS=8 | 80 µs | 79 µs | 46 |
| One verification of a checkpoint across goroutines: user time of `verify`, 15,000 receipts | 1.36, 1.36 s | 1.34, 1.45 s | 46 |

The last change shows no gain on a file, which has few checkpoints. It stays because it bounds the work when many receipts of
a new checkpoint arrive together; that case was not timed alone. `verify` keeps `crypto/ed25519` for every signature: an
auditor's verifier should accept exactly what the standard one does.

`custody sign` took the following at the time, against `custody dev` with 2,000 keys (load 45–90; 100–300 for the million rows):

| Rows | Elapsed | CPU time of `custody sign` | `custody verify` |
|---|---|---|---|
| 1 | 0.03 s | 0.04 s | 0.02 s |
| 15,000 (three runs) | 0.57–0.64 s | 0.5–0.6 s | 0.15–0.17 s |
| 15,000 at 30 ms RTT (three runs) | 0.8–1.2 s | 0.6 s | |
| 2,000 with messages of 16 KB | 0.72 s | 0.75 s | 0.09 s |
| 1,000,000 with `--dry-run` | 5.5 s | 4.9 s | |

## The gap between envelopes

| Gap for each envelope in flight; 30 ms RTT, 6,000/s, load 44 | p50, ms | p99, ms | Cluster CPU a signature, µs |
|---|---|---|---|
| **0.3 ms** | 208, 202, 204 | 247, 230, 289 | 1,173, 1,239, 1,254 |
| 0.1 ms | 200, 200, 202 | 230, 233, 242 | 1,411, 1,468, 1,378 |

The shorter gap saves 2–8 ms of p50 for 10–20% more CPU, so it was not taken. That is about 12 ms of CPU for each additional
envelope, far above the 1.5 ms that was assumed; a likely cause is that each envelope also starts a signing session. Verifying one
envelope on several goroutines was not built: 100 receipts take about 3 ms, so it could save about 2.

## Hedging under load

Two parties were paused in a cluster pinned to 4 cores, with 30 ms RTT and a capacity of about 2,800/s (load 23–32).

| Offered | Old SDK | With the budget and frozen-party detection |
|---|---|---|
| 2,600/s | no miss; p50 604 ms, worst-window p99 2,661 ms | no miss; p50 418 ms, worst-window p99 1,955 ms |
| 6,000/s | goodput 2,797/s; longest stall 2,006 ms | goodput 2,755/s; longest stall 863 ms |

The suspected collapse from tripled signing did not reproduce. At twice the capacity half of the requests miss with either SDK, but
all of them as `overloaded`, which is correct. The budget is kept as a bound: the first replacement of a straggler is free, and other
resends may hold an eighth of the requests in flight. The backlog at the onset of overload still takes up to 7 s at this capacity.

With two parties that stall in every role at 80 ms RTT, the worst latency is the stall, plus the time until the silent coordinators
stand out, plus a second whole latency. So the SDK now also hedges once four parties have answered later envelopes, and checks every 40 ms.

| Worst-window p99 of `stall-in-every-role` | Runs (load) |
|---|---|
| budget only, 8,000/s | 1,994 ms (60), 1,718 ms (100) |
| with overtaking, 8,000/s | **2,096 ms, a failure** (143), 1,571 ms (87), 1,805 ms (102) |
| and with the fix below, 12,000/s | 1,540 ms (19) |

Those runs are too noisy to rank. `BenchmarkFaultOnset/500ms/silent` went from 1,490 ms and 47 resends to 1,350 ms and 36. A trace of
the real cluster showed a defect: with the budget spent, a lone hedge could go from one silent party to the other, and took 2,148 ms.
It now avoids the two parties that answered least recently. The remaining cost is that a silent coordinator never broadcasts its
envelope; sending it to a second party for ordering only would save most of the second latency, but needs a protocol change.

## Overload through the gateway

With a descriptor limit of 20,000, the connections ran out before the SDK's limit of 36,000 requests, so calls waited where nothing
could refuse them. The gateway now refuses at 90% of its connections, and its client refuses instead of queueing.

| Single calls to a cluster on 4 cores (load 63–70) | Goodput | p99 of a 429 | Gateway RSS |
|---|---|---|---|
| 9,000/s | 6,357/s | 87 ms | 0.9 GiB |
| 13,000/s | 6,832/s | 22 ms | 0.9 GiB |

In both runs the cluster used 97% or more of its 4 cores, and no call ended as `unavailable`. One hot key gave a p50 of 30.5 ms
against 30.2 ms for 2,000 keys. At 12,000/s on loopback, single HTTP calls had a p99 of 74 ms and batches of 1,000 had 101 ms (load 87).

Sixteen callers with 64 MiB bodies raised the gateway to 0.85 GiB with real requests, and to 0.95–1.1 GiB with one 63 MiB string each.
The budget admits 256 MiB of bodies; the rest is the decoder's buffer, the SDK's copies and the collector's headroom.
