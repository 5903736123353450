# Capacity on one machine

At 64,000/s in single calls, a new client got refusals in its first two seconds, although the cluster then carried the load.
All runs use the vector build on 32 cores, loopback, and 4 s of load on a new cluster. Other jobs shared the machine. Most runs
started when it was over 85% idle, but jobs could start during a run, so every figure is noisy.

| Change | Evidence |
|---|---|
| commitments stay in their received batches (715b250) | in one profile, growing a single slice took 0.39 s of 2 s, under the coordinator's mutex; not timed alone |
| the admission window grows with each answer (633f2d5) | in the queue model, the p99 of a start at 80,000/s falls from 660 to 320 ms, and at 120,000/s from 1,060 to 510 ms; alone it did not end the refusals at 64,000/s on a real cluster |
| `bench` uses a GC percentage of 400 in place of its ballast | `bench` took 98 µs a signature against 129 in one pair of saturated runs, and 1.7 GB against 1.25 |

| Offered | With the first change only | With all three |
|---|---|---|
| 56,000/s | p99 70 ms, 331 µs | p99 89 and 68 ms, 355 and 360 µs |
| 64,000/s | 20,262 misses, 436 µs | no miss; p99 189 and 72 ms, 308 and 287 µs |
| 72,000/s | not run | no miss; p99 760 ms, 346 µs; saturated |

The only run of `scripts/benchmark capacity`, with loads of 5 s, gave 48,000/s. The machine was 91% idle before it and 78% after it.
It needs repeating on an idle machine.

Saturation reinforces itself: more calls in flight mean more stacks to scan, and the cost of `bench` rises from about 65 to
130 µs. The machine is then 85% busy, so the limit is CPU time. 120,000/s would need under 230 µs a signature at that utilization.

`GOGC=400` in replicas and signers saved about a tenth of their CPU time in one run, but raised a replica from 240 to 660 MB, so it
was not kept. `GOMAXPROCS=12` in `bench` saved nothing.

At 12,000/s and 30 ms RTT no gain was measurable. With the first change only, p99 was 121 and 129 ms at 672 and 650 µs. With all
three, on a slightly later main, it was 133 and 158 ms at 809 and 615 µs, while the machine was 50 and 72% busy against 33 and 42%.
Under similar background load, p50 was 121 to 122 ms with the ballast, with the GC percentage and with no collection at all.
