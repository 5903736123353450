# The gateway, verification and reconciliation

All figures are from a shared 32-core AMD EPYC with a load average of 25 to 230. CPU times are comparable only within a round, and
latencies show little. The p99 target and the 0.4 s for a file are not yet measured on a quiet machine.

## Stalled callers

The release reserved a body's declared length, so four stalled uploads held all memory. Charging only received bytes is not enough, since an
upload can stall near its end, and a minimum rate would punish slow links while memory is free. So the oldest transfer is ended only
when another call needs its memory, and the longest unused connection only when another arrives. On a running cluster with 4,096 descriptors,
calls took 0.18 to 0.39 s beside four declared uploads, four nearly complete ones and 8,200 idle connections. The peak RSS was 585 MiB.

## A single call

Server CPU for one call in µs, at 12,000 calls/s with a stub in place of the SDK, in separate processes with GOMAXPROCS 8. Three alternating
rounds; the machine was saturated and calls failed in the third, and in two HTTP/2 runs of the second.

| Variant | HTTP/1.1 | TLS and HTTP/2 |
|---|---|---|
| before | 137, 168, 97 | 234, 227, 298 |
| pooled decoder buffers, full TLS records | 155, 164, 83 | 203, 145, 166 |
| also eight client connections and a grown descriptor table | 144, 174, 92 | 147, 140, 211 |
| fasthttp, without authentication, metrics or limits | 89, 87, 62 | not supported |

- HTTP/1.1 did not improve. In the profile, scheduling takes 24%, system calls 20% and our decoding 8%.
- fasthttp saves a third to a half, under one core at 12,000/s. It was not adopted, nor committed: it would put a second HTTP implementation in front
  of the submitter key, beside the one that HTTP/2 needs.
- GOMAXPROCS 4 in place of 32 lowered 229 µs to 135 (HTTP/2: 367 to 228; single runs). It is not a default, because it caps the SDK's peak rate.
- HTTP/1.1 over TLS collapsed when the open loop started cold at 12,000/s: every late call opened a connection, and the handshakes
  made more calls late (486 to 798 µs a call). The reference page now advises batches or HTTP/2.
- The descriptor table's effect on p99 is a guess that this noise could neither confirm nor refute.

With the SDK, at 3,000/s and 30 ms RTT, the gateway took 235 µs a call where the SDK's benchmark took 124. The p99 was 343 and 317 ms against 265 and 295.

## Files of 15,000 payouts

| CPU seconds, three alternating runs | Before | After |
|---|---|---|
| `sign --dry-run` | 0.18 to 0.19 | 0.09 to 0.12 |
| `sign` | 0.71 to 0.75 | 0.55 to 0.62 |
| `verify` | 1.50 to 1.57 | 0.86 to 0.87 |

A receipt has no subgroup witness for R, so a random linear combination could accept what `crypto/ed25519` rejects. A table for each frequent key keeps
the exact equation. Half of what remains outside the cluster is the decoding of 33 MB of receipts (`BenchmarkPayoutFile`). A response that names
each checkpoint once would nearly halve those bytes, but needs a second format, and was not built.

## Reconciliation

Sorting receipts or keeping their IDs needs gigabytes for a day. A receipt names its index, so one bit for each entry is enough, and a sum of keyed
hashes on both sides detects a receipt from a fork. With a generated log and signed receipts of 2,000 keys, 200,000 payouts took 15 s of CPU and
323 MiB, and the four withheld receipts were found. A run on 40 million was stopped for lack of time after 76 GB of receipts, an estimated 27 million,
and before its scan of the log. Its peak RSS was 546 MiB, and had been 525 MiB after a seventh of its CPU time.
