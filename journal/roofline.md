# Roofline of the main job

Written before any tuning. The commit tagged `baseline`, 47d7fc58050a9ea302fcfcba66d0fcbec9161982, is the first that does the whole
job, `bench` included. V is one `crypto/ed25519.Verify`: 61 µs on these AMD EPYC virtual machines, where a field multiplication
takes about 20 ns. A request has a 300-byte message.

## Where the first version stood

Seven machines of 8 cores and a client, a few commits after `baseline`, with no speed change in between:

| Run | p50 | p99 | Worst window | CPU a signature: replicas + signers |
|---|---|---|---|---|
| 12,000/s for 60 s, 2,000 keys, 2 ms RTT; all 720,000 receipts verified | 62.5 ms | 96.8 ms | 113.6 ms | 731 + 1,077 µs = 29.6 V |
| 25,000/s for 15 s, 30 ms RTT | 270 ms | 326 ms | 333 ms | 334 + 875 µs = 19.8 V |

On one shared 32-core machine `baseline` needed about 20 cores for 12,000/s (p50 107 ms, p99 581 ms, 23.7 V).

## CPU a signature

| Stage | Times | Floor, each | Floor | First version |
|---|---|---|---|---|
| nonce commitments: fixed-base, constant time, about 50 mixed additions and table scans | 8 | 10 µs | 80 µs | 150–180 µs |
| group commitment R: one variable-base multiplication (FROST3) or a four-point one (RFC 9591) | 1 | 35 or 60 µs | 35–60 µs | 5 × 110 µs |
| a signer checks R in a batch, and hashes | 4 | 12 or 25 µs | 48–100 µs | in the row above |
| the gate: entry, commitment and proof hashes | 4 | 1 µs | 4 µs | |
| parse commitments, aggregate, verify in a batch | 1 | 15 µs | 15 µs | 45 µs |
| receive, hash twice, write twice, index, extend the tree | 7 | 5 µs | 35 µs | 7 × 9 µs |
| relay and transport of signing messages | 1 | 15 µs | 15 µs | 50 µs |
| **for each request** | | | **230–310 µs, 3.8–5 V** | about 1,100 µs |

Some costs are paid for each envelope or block, over the whole cluster, and vanish only in large batches:

| Unit | Work | Floor |
|---|---|---|
| envelope | 7 signature checks, 6 sends, 36 acknowledgements, 7 fsyncs, one session | about 1.5 ms |
| block | 7 × (3 signatures, 12 checks, about 30 messages, 3 fsyncs), 7 gates of 5 checks | about 12 ms |
| coordinator and checkpoint | one log key session of five signers; six checks in the SDK | about 2 ms |

At 12,000/s on a fast network there were about 130 blocks and 270 envelopes a second, so these add about 250 µs a signature.
At 100,000/s with 30 ms RTT they add under 20 µs.

## Bytes a request

| Link or disk | Bytes | At 120,000/s |
|---|---|---|
| SDK to coordinator; coordinator to SDK | 340; 260 | 41 and 31 MB/s at the client |
| envelope broadcast | 6 × 340 | 35 MB/s out of each party |
| commitments, packages and shares between parties | 4 × (128 + 512 + 32) | 46 MB/s out of each party |
| relay to signer | 4 × (512 + 430) | 65 MB/s inside each party |
| disk of each party: spool, block store, derived data | 340 + 340 + 100 | 94 MB/s written, 52 MB/s kept |

On one machine all seven share a disk, which must write 330 MB/s at 60,000/s.

## The critical path

Ten to twelve one-way delays: 150 to 180 ms at 30 ms RTT, and 400 to 480 ms at 80 ms. Four fsyncs are in series (proposal, notarize
vote, finalize vote, block), about 3 ms in all; the spool's overlaps the acknowledgements. The rest is computing time in series: a
batch passes the signers, the aggregation and the SDK's verification one after the other.

At 30 ms RTT and 25,000/s the stages at one coordinator took: order 100 ms (floor 90), cosign 19 ms (15), sign 80 ms (30). So signing
arithmetic is the first bottleneck for latency as well as for CPU. The serial limit of a replica is its apply loop, 2.8 µs a
request, or 350,000/s.

## The six-delay path

The SDK now coordinates, and a busy one sends 71 envelopes a second, each in its own block. The floors are estimates from the
operation counts. The measurements are those of [batching.md](batching.md), for the scalar build at 12,000/s and 30 ms RTT.

| µs a signature | Floor for each request | Floor for each block, over its 170 requests | Measured |
|---|---|---|---|
| replicas | 50 | 70: seven times 3 signatures, 13 checks, 4 fsyncs of 0.1 ms and 80 socket calls of 12 µs | 400 |
| signers | 130 | 15: seven gates and one log key session | 323 |
| SDK and load generator | 65 | 5 | 159 |
| **all** | **245, 4 V** | **90, 1.5 V** | **881, 14.4 V** |

The replicas take 221 µs when each party is pinned to one core, for as many blocks. So about 180 µs is the price of idle cores, presumably
in wake-ups, spinning and cold caches. 120,000/s on 32 cores allows 267 µs a signature, which the signers alone exceed at saturation.

| Stage, mean ms | Floor | Measured |
|---|---|---|
| wait for the envelope | 0 | 7, half of the gap |
| a replica receives the envelope, until it has applied it | 45 | 54.1; 6.2 on loopback, with three vote fsyncs and 0.6 to apply |
| from then to five cosignatures, with the block's fsync of 1.2 | 15 | 17.3 |
| gate and shares | 0 | 1.1 |
| the remainder: two hops, the slowest signer, the SDK's aggregation and checks | 30 | 37.5 |
| **p50** | **90** | **117** |

The ordering stage takes 2.9 ms more than its loopback time and its three delays, which suggests that the delay proxy adds 1 ms a hop.
