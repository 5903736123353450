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

## With packed frames and a pipelined chain

A busy SDK now sends 50 envelopes a second, each in its own block, and envelopes of 512 requests at higher rates. The times are for the
vector build on 16 cores of a shared host, where V was 66 to 76 µs, and cycles assume its nominal 2.6 GHz. Floors are estimates.

### Cycles

| µs a signature: replicas + signers + SDK and generator | Measured | Thousands of cycles |
|---|---|--:|
| 12,000/s at 30 ms RTT, three runs | 226 + 94 + 78 = 397 (395 to 412) | 1,030 |
| commit 6d969cb, alternating with those | 348 + 116 + 87 = 551 (509 to 565) | 1,430 |
| 55,000/s on loopback, p99 386 ms, one run | 115 + 82 + 65 = 262 | 680 |

A line through the replicas' two figures gives 84 µs for each request and 1.7 cores regardless of the rate, or 34 ms a block.

| For each request | Floor, µs | Measured, µs | What is above the floor |
|---|--:|--:|---|
| 7 replicas: 17 blocks of SHA-256, decoding, the payout check, sequencing, the index, S2, and TLS for 700 bytes | 7 × 5 | 84 | the costs of each further envelope; packing again to check the frame; copies, fresh pages and garbage collection |
| 4 signers: 8 nonce points, the batch check of R, the gate | 60 | 82 | TLS, protobuf, allocation |
| SDK: R, aggregation, verification | 30 | 65 | the load generator, about 15; a goroutine for each call |
| **all** | **125** | **231** | |

| For each block and replica | Count | Floor, ms |
|---|--:|--:|
| signatures; signature checks | 3; 12 | 0.4 |
| fsyncs, 0.1 ms of CPU time each | 4 | 0.4 |
| writes to sockets and files; reads | 44; 60 | 0.6 |
| context switches, if each of about 30 messages and 4 fsyncs costs one of 10 µs | 76 | 0.35 |
| **all**; 4.9 ms measured | | **1.75** |

So the floor at 12,000/s is about 125 + 7 × 1,750 / 240 = 175 µs, and the measurement is 2.3 times that. The largest gap is the cost of
a block: a replica's work comes in some 76 pieces, each on a core that has just woken up with cold caches. At 262 µs, 32 cores allow 122,000/s.
A party needs 115 / 7 + 82 / 4 = 37 µs when it signs everything, so 8 cores allow 215,000/s for such a party, and 280,000/s if all seven share the signing.

### Bytes a payout

These include TCP/IP, on emulated links with an MTU of 1,500, at 12,000/s and with the bench's payouts.

| Link or disk | Floor | Measured | Limit |
|---|--:|--:|--:|
| into a party: the frame, and 4/7 of a package of 192 | 170 | 233, and 292 for the busiest | 43,000/s at 100 Mbit/s |
| out of a party: 4/7 of commitments and a share, 160 | 90 | 170, and 221 for the busiest | 56,000/s at 100 Mbit/s |
| out of the gateway: 7 frames and 4 packages | 1,180 | 1,325 | 94,000/s at 1 Gbit/s |
| into the gateway | 640 | 870 | 143,000/s at 1 Gbit/s |
| a returning party's backlog | 59 | | T/15 at 100 Mbit/s, and T/10 with 82 bytes |
| disk, kept | 120: the frame, commitment, salt and index | 154, and 183 with a UUID | |
| disk, written: also the spool, the votes and partial pages | 180 | about 360 | 40 MB/s a party at 110,000/s |

The difference on a party's link is mostly votes and cosignatures, which are sent twice, so it shrinks as the rate grows.

### Fsyncs and serial time

A replica makes 200 fsyncs a second at 12,000/s, and at most four are ever needed for any number of waiting blocks. Three of its four are on
the critical path, between six message delays: the two votes and the block. The spool's overlaps the proposal.

| Serial stage of a replica | µs a payout | Ceiling a second |
|---|--:|--:|
| storing and sequencing; hashing and writing (`BenchmarkChain`, 8 cores) | 1.2 each at most | 750,000 to 880,000 |
| the reader of one SDK's connection, which also parses its frames | 1.5 to 2.2, and about 0.7 for jobs | 350,000 to 450,000 for each SDK |

Neither limits a party of 8 cores, whose cycles run out first.
