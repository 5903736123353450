# Serving proofs from a billion entries

## Problem

One party should serve 50,000 consistency proofs a second on 8 cores, with a p99 of 20 ms, from a tree of 10^9 leaves.
The method and the current figures are in `docs/reference/log-api.md`. The machine had 32 cores and was shared, so each figure
here has the one-minute load average at its start. Pinning the server to 8 cores did not keep other jobs off them.

Real entries would have needed over 100 GB, and 58 GB were free, so the tree has 24-byte entries. That flatters the
server: a proof decompresses and hashes 16 entries, and a real one takes two SHA-256 blocks instead of one.
Building took 395 s with one writer.

## Tile cache

The store cached 512 whole tiles per level, and level 1 has 15,258. Almost every random proof read 16 KiB and copied
it into another 16 KiB. In a profile (load 197), loading tiles took 16% of the CPU and allocation 18%, partly the same
samples. Caching every tile would cost 250 MB. The top 31 nodes of every tile cost 16 MB, and a proof then reads only
the 16 hashes that it needs. The tile's checksum cannot cover that read, so the hashes are checked against their
cached ancestor.

| Cache | Offered | Load | Proofs/s | p99 | Server CPU per proof |
|---|---|---|---|---|---|
| Whole tiles | unlimited | 197 | 37,912 | 19 ms | 105 µs |
| Whole tiles | unlimited | 21 | 50,610 | 11 ms | 108 µs |
| Whole tiles | 50,000/s | 22 | 46,969 | 809 ms | 123 µs |
| Subtiles | unlimited | 20 | 61,162 | 8.2 ms | 80 µs |
| Subtiles | unlimited | 21 | 60,459 | 11 ms | 94 µs |
| Subtiles | 50,000/s | 19 | 49,998 | 7.6 ms | 87 µs |
| Subtiles | 50,000/s | 17 | 49,999 | 11 ms | 97 µs |
| Subtiles | 50,000/s | 35 | 48,627 | 1,837 ms | 91 µs |
| Subtiles, inclusion proofs | 50,000/s | 24 | 49,989 | 102 ms | 92 µs |
| Subtiles, inclusion proofs | 50,000/s | 32 | 40,459 | 1,943 ms | 93 µs |

The second and third rows show why the benchmark has a fixed-rate mode: clients that wait for each answer reported
the target as met by a server that could not hold the rate. The last three rows miss the target. Their CPU per proof is
unchanged, and the last two started with 38 and 73 runnable threads, so contention is the likely cause. The CPU limit of
57,000/s also leaves little room to work off a backlog. They were not repeated on an idle machine.

About half of the remaining time is outside the handler, in `net/http`, socket calls and the scheduler.

## More workers for a cold cache: rejected

A worker keeps its slot while it waits for the disk, so 8 slots looked like the limit of cold reads. They were not.

| Slots | Load | Cold proofs/s | p99 |
|---|---|---|---|
| 8 | 17, 16, 23 | 26,508, 24,561, 22,488 | 10, 11, 12 ms |
| 32 | 15, 16 | 26,414, 27,419 | 21, 21 ms |

The gain is within the noise, p99 doubles, and more workers would compete with signing. A disk with a longer latency
may need them.

## Monitors

| Monitors | Page cache | Load | p99 | Server CPU per poll |
|---|---|---|---|---|
| 500 | warm | 25 | 3.0 ms | 720 µs |
| 500 | cold | 15 (32 slots), 29 | 9.3, 3.3 ms | 1,030, 840 µs |
| 5,000 | warm | 15 | 6.9 ms | 364 µs |
| 5,000 | cold | 17 (32 slots), 27, 31 | 1.9, 5.1, 4.1 ms | 348, 369, 445 µs |

The admission limit charges 110 µs for such a poll, so at low rates it underestimates the cost at least threefold. In a
profile of a cold run, system calls took 42%. The effect of monitors on signing latency was not measured here.

Against a seven-party cluster on the same machine that signed 500 requests/s, `monitorload` ran 2,500 real monitors
without a failure, at a p99 of 268 ms and 1.7 ms of its own CPU per pass (load 84). With 5,000 and shared connections it
completed only 3,100 passes a second, 4% of them with a party timing out (load 102). That load needs its own machine.

## Audit

`custody audit` took 31 s for 50 million entries, while the load rose from 48 to 104. On a running cluster with 941,454
entries and 2,000 keys it took 1.47, 1.07 and 0.84 s (load 38), process start and ceremonies included.

## What went wrong

- Tessera's `fsck` hung on the corrupt mirror. A worker exits at its first mismatch, and with the default of one worker
  the producer then blocks for ever. The test uses eight.
- The first status page showed a stopped party as "cosigned", which the browser test caught. An idle log keeps that
  party's last cosignature, so the page now shows its age and the connection too.
- `monitorload` first opened a connection for every concurrent request, ran out of file descriptors, and reported that
  as unreachable parties. Its pools are now bounded, and it prints the cause of each failure.

## Figures with a CPU budget of half the cores

The machine was a virtual machine with 32 AMD EPYC cores, 125 GiB of memory and a virtual disk. It was shared,
at a load average of 15 to 35. All traffic used the loopback interface.

### Proofs in a tree of 10^9 entries

```sh
go build ./test/proofbench
./proofbench build --dir tree        # 29 GB, under 7 minutes
taskset -c 8-31 ./proofbench run --dir tree --server-cpus 0-7 FLAGS
```

All 10^9 distinct entries were hashed and written by the production store: 26.6 GB of entries, 2.3 GB of bundle
records and 0.25 GB of tiles. The entries are synthetic, with 24 bytes where a request has about 110. The store has
no blocks and an empty request ID index, and the checkpoint is fixed and signed with test keys.

The production log server runs in its own process on 8 cores, with no signing beside it. Each client has its own
connection, and picks a new uniformly random old size, not a power of two, for every proof. It verifies every
proof against the signed root, taking the old root from the proof. Latency counts from the time at which a poll
was due. No request failed in any run.

| Load | Flags | Page cache | Proofs/s | p50 | p99 |
|---|---|---|---|---|---|
| 500 monitors: a checkpoint and a proof each second | `--clients 500` | warm | 500 | 1.3 ms | 3.0 ms |
| | with `--cold` | cold | 500 | 1.5 ms | 3.3 ms |
| 5,000 monitors | `--clients 5000` | warm | 5,000 | 0.6 ms | 6.9 ms |
| | with `--cold` | cold | 5,000 | 0.7 to 0.8 ms | 4.1 to 5.1 ms |
| Fixed rate | `--proofs-only --rate 50000` | warm | 50,000 | 0.4 to 0.5 ms | 7.6 to 10.9 ms |
| Saturation | `--proofs-only --rate 0 --clients 128` | warm | 60,000 to 61,000 | 1.9 to 2.2 ms | 8.2 to 11.3 ms |
| | with `--cold` | cold | 22,500 to 26,500 | 4.6 to 5.4 ms | 10.4 to 12.4 ms |

Runs lasted 8 to 20 s, and a range covers two or three. 50,000 proofs/s needs about 4.5 of the 8 cores: a third run,
with more runnable threads than cores on the machine, fell behind to 48,600/s and a p99 of 1.8 s. Two runs with
`--inclusion`, on the busy machine too, gave 50,000/s with a p99 of 102 ms, and 40,500/s.

The warm saturation rate is about that of the CPU limit, 57,000/s; the limiter lets some 5% more through. A proof takes 80 to
97 µs of CPU at these rates, more than the limit's estimate of 70 µs. At 5,000 monitors a poll takes about 360 µs,
or 1.8 cores in all.

`--cold` evicts the store's files with `posix_fadvise` before the server starts. The cache then refills during the run,
and the hypervisor may cache the disk. A proof makes three small reads, so a log that is much larger than memory is
bound by its disk.

Opening the store takes 4 to 13 ms and 11 MiB, warm or cold. A replica's restart also restores its state and replays the
blocks above its snapshot, which this benchmark does not cover. The server's peak memory was 80 MiB at 50,000 proofs/s,
and 211 MiB with 5,000 connections.
