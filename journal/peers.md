# Measuring CometBFT and Tessera

A comparison is worthless if the peers get another method or a poor configuration. `peers/` therefore implements `loadgen.Target`
and calls `loadgen.Run`, with no change to that package, and gives each peer every advantage that keeps its job intact.

All figures are single 4-second loopback runs on a shared 32-core machine with a load average of 200 to 330 unless noted. They
can show large effects only, and are not results. They are p50 / p99 in ms.

## Client protocol

CometBFT's JSON-RPC and one HTTP call for each Tessera entry would measure those front ends; neither was tried. Both peers
are embedded as libraries behind one pipelined TCP stream of batches. A batch is one CometBFT transaction. In Tessera each request
stays an entry, because a batch in one entry would lose deduplication and inclusion proofs for single requests.

## CometBFT

Set from reading its configuration, and not measured one by one: no commit timeout, no empty blocks, no recheck, no indexer, no
stored ABCI responses, no rate limit, 128 KiB packets, an in-process application without state, and notification from
`FinalizeBlock`, when the block is durable.

| 12,000/s | p50 / p99 | CPU µs a request |
|---|---|---|
| client sends to all validators, goleveldb (chosen) | 104 / 221 | 264 |
| the same at a load average of 21 to 50 | 64 / 531 | 398 |
| pebbledb | 152 / 367 | 232 |
| pebbledb, flush throttle 2 ms instead of 0 | 152 / 295 | 209 |
| pebbledb, client sends to one validator, mempool gossip | 189 / 367 | 327 |
| pebbledb, libp2p | 592 / 1,004 | 266 |
| pebbledb, 30 ms RTT | 295 / 453 | 207 |
| pebbledb, two killed, propose timeout 100 ms | 185 / 457 | 135 |
| pebbledb, 30 ms RTT, two paused, propose timeout 200 ms | 339 / 681 | 129 |

| 4,000/s | First run | Second run |
|---|---|---|
| defaults: linger 2 ms, gossip sleep 2 ms, goleveldb | 87 / 192 | 73 / 128 |
| linger 1 ms | 82 / 176 | 72 / 135 |
| linger 5 ms | 76 / 132 | 64 / 141 |
| gossip sleep 0.5 ms | 73 / 129 | 46 / 99 |
| gossip sleep 10 ms | 90 / 147 | 56 / 102 |
| pebbledb | 73 / 143 | 51 / 88 |

Only libp2p's loss and the CPU cost of mempool gossip stand out from the noise, so the other settings remain flags. The default
database is goleveldb because pebbledb needs a build tag and did not win at both rates.

## Tessera

Its POSIX driver refuses a checkpoint interval under 100 ms, which bounds p99 from below. The pushback limits are lifted, so the
deduplication index may lag during a run, in Tessera's favor.

The first guess, that a short batch age lowers latency, was wrong. The figures suggest that batches are cut by
the timer and written one at a time, and so queue up once a write takes longer than the batch age.

| Batch age at 12,000/s | p50 / p99 |
|---|---|
| 3 ms (load average 30) | 1,787 / 2,797 |
| 10 ms (load average 21) | 661 / 1,087 |
| 10 ms, deduplication in memory only (load average 55) | 346 / 526 |
| 20 ms | 310 / 716 and 623 / 1,237 |
| 25 ms (load average 48) | 81 / 166 |
| 35 ms (chosen) | 124 / 252 and 125 / 226 |
| 50 ms | 114 / 284 and 116 / 217 |
| 100 ms | 249 / 402 and 166 / 353 |
