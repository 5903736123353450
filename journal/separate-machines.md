# Tuning and measuring on separate machines

All nodes were AMD EPYC virtual machines of 8 cores unless noted. Their speed varies: `ed25519.Verify` took 43 to 102 µs on one
node within minutes, probably with the load on sibling threads. Traffic between them goes through a user-space tunnel that uses about
0.3 cores of a party at 80,000/s. The shortest round trip is 2 ms. Runs are single and last 8 to 20 s unless noted.

## Block pacing

With the faster arithmetic still to come, a profile at 12,000/s and 2 ms showed 140 blocks a second. Signature checks, fsyncs, system
calls and scheduling for them took 3.9 ms a block in each replica, twice the estimate in [the roofline](roofline.md).

| Least time between blocks with envelopes | p50 / p99, ms | Replicas, µs a signature | Signers |
|---|---|---|---|
| none | 48 / 74 | 970 | 885 |
| 10 ms | 47 / 69 | 809 | 854 |
| **15 ms** | 50 / 71 | 746 | 852 |
| 25 ms | 57 / 83 | 688 | 806 |
| 15 ms with `GOGC=1000` | 50 / 76 | 773 (554 MiB) | 673 |
| 15 ms with `GOMAXPROCS=2` | 52 / 78 | 688 | 683 |

15 ms is the longest interval that cost no p99. It does not apply above 15 ms RTT, where a view is longer anyway, or to an idle cluster.
The variants differ only in one constant, so none was committed. The pacing is a wrapper around the mempool, so the simulated consensus
core did not change. I expected a higher `GOGC` to help replicas; it helped only signers, whose heap is tiny, and they got a ballast.

Verifying votes with a table for each key went in with FROST3 and was not measured by itself. The profile put vote checks at 0.78 s
of 11.9 s, and the table makes each three times faster.

## The apply loop

With 8 signers of 2 cores for each party, the replica was the limit. Its apply goroutine was busy 3.0 s of 5 s and waited for the
disk in the rest, and 30% of its time was the block write. Writing the next block on another goroutine:

| Offered | Before: p99 | After: p99 |
|---|---|---|
| 180,000/s | 275 ms | |
| 204,000/s | 510 ms | 379 ms |
| 220,000/s | refusals | |
| 228,000/s | | 695 ms |
| 252,000/s | | refusals |

What remains is flat. Of 23 s of replica CPU in 5 s at 204,000/s: computing R 36%, system calls 18%, apply 9%, aggregation 9%, preparing
envelopes 6%. Moving R to the signers' machines would raise the limit, but would add a round trip inside the party. Not tried.
Sending acknowledgements only to the next leaders was estimated at 11 µs a signature, and would weaken total readiness. Not tried.

## Signer count

Commit df13cd4. A party is one replica machine and k signers, each pinned to one core of another machine (two machines for 16).
Four clients send calls of 20 requests for 10 s, at 2 ms RTT. The cells are the offered rate in thousands and the worst client's p99 in ms;
"refused" means over 1% misses.

| k | Runs |
|---|---|
| 1 | 20: 77, 24: 90, 28: 79, 32: 94, **36: 96**, 40: 1,109, 44: 1,770, 48: refused |
| 2 | 40: 86, 48: 103, 56: 101, 64: 123, 72: 124, **80: 569**, 88: refused, 96: refused |
| 4 | 80: 115, 96: 111, 112: 152, **128: 667**, 144: 1,380, 152 to 176: refused |
| 8 | 160: 219, **184: 265**, 208: refused, 228: refused |
| 16 | 228: 481, **240: 386**, 250: refused |

The step from 4 to 8 is below linear, probably because 8 signers fill a machine and share its cores with the tunnel and with each other's
sibling threads. At 16 the replica is the limit. 240,000/s filled the queues less than 228,000/s did, which shows the noise.

With replica and signer on one 8-core machine at 30 ms RTT: 88,000/s had a p99 of 371 ms, 100,000/s of 994 ms and 112,000/s of 1,408 ms.
That is 400 to 430 µs a signature.

My first script let the servers restart while the clients' third run was beginning; those runs have no result.

## Two cores for each party

| RTT | Offered | Answered | p50 / p99, ms | µs a signature |
|---|---|---|---|---|
| 2 ms | 12,000/s | all | 176 / 329 | 721 |
| 2 ms | 16,000/s | all | 262 / 547 | 592 |
| 30 ms | 12,000/s | all | 275 / 386 | 645 |
| 30 ms | 18,000/s | all, at 16,579/s | 466 / 1,339 | 555 |
| 30 ms | 21,000/s | all, at 19,748/s | 515 / 936 | 479 |
| 30 ms | 42,000/s | 18,592/s; the rest `overloaded` | | 535 |

So goodput at twice the capacity was 94% of the peak, with 270 MiB in a replica. In the signer-bound runs above it fell further: with k = 4,
to about 105,000/s from 128,000/s. Those rates include the time to drain the queues after a run of only 10 s, which lowers them by up to 13%.

## At 12,000/s and 30 ms RTT

Three runs of 15 s with and without 5,000 monitors, alternately. Three other machines ran the monitors, each of which polled all seven
parties every second. No poll failed.

| | p99, ms | Replicas, µs a signature | Replica RSS |
|---|---|---|---|
| no monitors | 244, 254, 240 | 503, 514, 511 | 188 MiB before any monitor |
| 5,000 monitors | 257, 252, 240 | 860, 882, 883 | 389 MiB |
| generating 2,000 keys, which took 1.7 s | 237 | 491 | |

At 2 ms RTT three runs had a p99 of 54, 55 and 54 ms. With two parties killed, 24,000/s for 30 s had a worst-window p99 of 427 ms,
and at 60,000/s 1.1% were refused.

## Peers

Same nodes, same load generator. CometBFT had seven validators, and Tessera one node.

| 12,000/s, p50 / p99 in ms | 2 ms RTT | 30 ms RTT |
|---|---|---|
| CometBFT, pebbledb and a gossip sleep of 0.5 ms | 42 / 61 | 164 / 223 |
| CometBFT, the program's defaults | 50 / 83 | 163 / 210 |
| Tessera, batch age 10 ms | 75 / 133 | 110 / 185 |
| Tessera, batch age 20 ms | no result in its time slot | 129 / 265 |
| Tessera, batch age 35 ms | 86 / 152 | 125 / 200 |
| CometBFT, two paused before the load, propose timeout 200 ms | | 233 / 500, 230 / 495, 223 / 495 |
| custody, the same, alternating with it | | 204 / 259, 202 / 252, 202 / 254 |

At 30 ms RTT CometBFT's highest rate with p99 under 1 s was 57,500/s (60,000/s gave 4.5 s), and Tessera's 42,750/s. The client node also
ran the ID index benchmark on three of its cores during the healthy runs. Each sweep ran once.

Half of their healthy p99 at 30 ms is about 100 ms, and this protocol's ten to twelve delays are 150 to 180 ms, so that aim cannot be met
without a shorter protocol. Proposing without waiting for acknowledgements would save one delay, and lets a faulty coordinator stall an honest leader.

## One hot key, and single HTTP calls

On one machine the hot key had a p99 of 80 ms against 45 ms, but it always ran third, when the first snapshot falls due and seven replicas
sync one disk. On separate machines, at 12,000/s and 2 ms RTT, in turn, for 8 s each (p99 in ms):

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| one key, SDK | 58 | 50 | 54 |
| 2,000 keys, SDK | 51 | 49 | 54 |
| gateway, one request a call | 80 | 61 | 68 |
| gateway, 1,000 requests a call | 112 | 98 | 105 |

So the key makes no difference. That the snapshot caused the difference on one machine is a guess.

## With packed frames and a pipelined chain

Commit abf4db9 had one 8-core machine a party, 30 ms RTT, an MTU of 60,000, no loss and BBR. Five generators on machines of their own sent payouts in calls of 20, for 12 s on a fresh cluster.
V was 72 to 75 µs, and the highest steal time 6 to 16%. Each row is one run.

| System | Offered | p50 / p99, ms | Busiest party's CPU |
|---|--:|---|--:|
| abf4db9 | 130,000/s | 164 / 526 | 71% |
| | 170,000/s | 204 / 346 | 78% |
| | 200,000/s | 267 / 485 | 86% |
| | 230,000/s | 471 / 927 | 90% |
| | 270,000/s | 227,267/s answered | 89% |
| 6d969cb | 100,000/s | 149 / 326 | 70% |
| | 130,000/s | 191 / 790 | 76% |
| CometBFT with pebbledb, one generator | 50,000/s | 798 / 2,096 | |
| | 60,000/s | 709 / 3,884 | |

More machines gained nothing. With two signer machines a party and seven generators, 260,000 to 450,000/s offered gave 198,000 to 235,000/s, and commit 6d969cb answered 156,000 of 170,000/s.
My first guess was that I had put the signers 30 ms from their replicas. Without any delay, and with one signer machine a party, the goodput was still 211,000 to 236,000/s.

A replica then used three cores, the tunnels and the host's agent one more, and steal time reached 14 to 23%. Its profile was flat: parsing and checking frames 18%, preparing 11%, sequencing 11%,
hashing 10%, index merges 5%. Each serial stage used a third of a core. One trace showed the block's fsync blocked for 0.7 s of one second.
I found no single limit in the code, and could not separate the replica from these hosts' disks and tunnels.

For comparison, [this plot](plots/signers.svg) has the goodput of commit 6d969cb against the number of clients.

Commit 80c4fa4 repeated the first table on other machines, where V was 75 to 94 µs. I cannot tell whether those or the [sharing among clients](several-clients.md) made it slower.

| System | Offered | p50 / p99, ms |
|---|--:|---|
| 80c4fa4 | 130,000/s | 189 / 604 |
| | 170,000/s | 254 / 918 |
| | 200,000/s | 367 / 1,509 |
| | 230,000/s | 490 / 1,131 |
| 6d969cb | 130,000/s | 11,160 misses |
| | 150,000/s | 139,700 misses |
| CometBFT with pebbledb | 40,000/s | 654 / 1,326 |
