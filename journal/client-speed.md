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

## The Python and TypeScript clients without a verifier

[Comparing each receipt](language-clients.md#the-cost-of-comparing-receipts) had cost both clients much of their rate. These are three alternating runs on two CPUs, at a load average of 40 to 50.
The *replay* server answers from a cache of real receipts, so it leaves the CPUs to the client. The *cluster* shares them. A caller submits a wave of payouts, and waits for all of them.
Each cell has the payouts a second, and then the client's CPU time for one payout in µs.

| Server, wave | Python, `de5420b3` | before | after |
|---|---|---|---|
| replay, 10,000 | 1,261, 1,312, 1,244; 719, 695, 732 | 902, 900, 1,094; 1,063, 1,051, 921 | 6,527, 5,829, 7,533; 148, 153, 131 |
| replay, 10 | 1,665, 1,321, 1,569; 582, 712, 607 | 1,016, 1,123, 1,031; 950, 886, 941 | 2,640, 2,783, 2,483; 246, 201, 251 |
| cluster, 8,000 | 1,866, 1,045, 1,565; 92, 149, 108 | 1,295, 783, 1,060; 184, 271, 200 | 3,481, 2,751, 2,305; 83, 95, 100 |
| cluster, 10 | 122, 141, 121; 767, 683, 707 | 113, 151, 146; 1,015, 805, 848 | 207, 281, 279; 385, 323, 324 |

| Server, wave | TypeScript, `de5420b3` | before | after |
|---|---|---|---|
| replay, 10,000 | 13,249, 15,881, 10,331; 109, 84, 121 | 7,692, 9,872, 7,516; 167, 140, 167 | 11,186, 10,789, 10,197; 130, 135, 126 |
| replay, 10 | 2,715, 2,466, 2,424; 457, 487, 530 | 2,804, 2,234, 2,218; 520, 610, 622 | 2,394, 1,522, 2,229; 634, 803, 615 |
| cluster, 8,000 | 2,484, 3,621, 2,218; 108, 92, 107 | 2,448, 2,040, 3,335; 206, 158, 134 | 3,089, 3,588, 4,090; 148, 130, 119 |
| cluster, 10 | 343, 369, 292; 837, 773, 937 | 373, 318, 320; 808, 964, 998 | 387, 302, 358; 776, 1,024, 880 |

**Python.** The comparison was the wrong suspect. A call costs about 700 µs with its connection and its thread, and 20,000 payouts went in 7,700 calls, because each submission woke a worker that took what was queued.

| Change, by itself | Replay server |
|---|---|
| Collect requests until none has arrived for 0.2 ms (commit "Collect a burst of Python requests into one batch") | 768 calls and 3,445 payouts/s, in one run. It lost: a worker that holds the interpreter's lock stops the arrivals itself. |
| **While a call is in progress, start a batch at most every 5 ms** | 533 calls in that run. With waves of 10,000, 4,553, 4,471 and 5,474 payouts/s. |
| **One pattern for each canonical object**, in place of parsing, encoding again and checking each value; equal dictionaries skip the comparison | One check fell from 24 to 13 µs, and those rates rose to the table's. |

An idle client still sends at once. The cost is up to 5 ms for a request that arrives during another call.

**TypeScript.** The same pattern, Node's own base64 and one-shot hash, no sorting, and no replacer for a request without `null` were measured only together: 100 and 103 µs fell to 79 and 82, beside the release's 65 and 67.
Decoding a response once, and not as a stream, gave 107, 111, 104 and 102 µs against 125, 121, 112 and 101. Keeping the request instead of parsing its text again saved about 5 µs, and was not taken, since it ignores `toJSON`.
With large waves the client still uses about a quarter more CPU time than the release. Without any check of the receipt it was within 15 µs of the release, so most of the rest is the two objects and the hash. Small waves show no gain.

Both parsers gave the same results as their predecessors for 150,000 random and mutated messages, of which 46,311 were valid.
