# The applying stage, and the cost of a block

## Problem

One goroutine sequenced, hashed, compressed and wrote each block's entries, which capped a replica and its catch-up. At 12,000/s
a replica also spent about half of its time on work that is paid for each block. Its profile then, as shares of 413 µs a signature
for all seven: the scheduler and its wake-ups 21%, the runtime's monitor thread 11%, socket writes 11%, fsync 8%, applying 8%.

## The pipeline

`AppendEntries` now only copies the entries, inserts their IDs and queues them. Whoever first reads a hash or an entry beyond the
tree's head hashes the whole queue. That is normally the chain's second stage. So no caller can see that the tree lags, and a backlog
is written with one call for each level. The first plan, a second list in which readers look up unhashed entries, was not needed.
Storing a block no longer compresses it, so it joined the sequencing stage, and their handshake at the end of an epoch is gone.

`BenchmarkChain` in package `state` takes frames of payouts through decoding, verification, storing, sequencing, hashing and fsync.

These are thousands of requests a second, in three alternating runs on a quiet machine. "Before" already has frames, and so no Zstandard stage.

| Requests a block | Cores | Before | After |
|--:|--:|---|---|
| 175 | 4 | 328, 392, 376 | 575, 682, 597 |
| 175 | 8 | 356, 422, 390 | 814, 837, 746 |
| 2,048 | 4 | 456, 591, 560 | 751, 739, 722 |
| 2,048 | 8 | 504, 575, 560 | 872, 882, 832 |

"Before" decoded each frame a second time to find its salts, which an entry now brings along. "After" includes the next change.

Reusing the buffers of block and tree writes cut the allocation from 1,430 to 1,200 bytes a request. By itself it raised the rate on four
contended cores from 389,000-437,000 to 452,000-472,000/s, in three alternating runs.

## Each change at 12,000/s

The RTT is 30 ms. "Paired" runs had the change in three parties and not in three others, on a busy shared host. "Quiet" runs had
a 32-core machine to themselves, which lacked AVX-512; that affects the signers and the SDK, and hardly the replicas.

| Change | Replicas, paired | Replicas, quiet, µs a signature | Kept |
|---|--:|---|---|
| timer slack of 1 ms | -13% | 379 to 298; 366 to 347; 339 to 277 | yes |
| the monitor thread never sleeps deeply (`GODEBUG=schedtrace`) | -13% | | no: a side effect of a debugging option |
| two threads in place of five | -7% | 379 to 345; with the slack, 298 to 272 | no |
| one thread | -20% | 379 to 283, with a p99 of 183 ms for 149 | no |
| a ballast of 128 MiB | -1% | | no |
| `GOGC=300`, at 30,000/s | +3% | | no |
| a full spool segment leaves the page cache, at 40,000/s | within the noise | | yes, for the memory |
| 20 ms between envelopes in place of 14 | | 347 to 247; 277 to 220; p50 +7 ms, p99 no higher | yes |

- **Timer slack.** A system call that the scheduler knows of wakes the monitor thread, which then polls every 20 µs. Sockets already avoid
  that, but an fsync cannot: it would block every garbage collection. A thread's slack can be set only by itself, or with a privilege.
  `AllThreadsSyscall` reaches the monitor thread, but fails in a binary that links cgo, as a default build does. So the replica sets its
  slack and executes itself again. Context switches fell from 5.6 to 3.8 a signature, and the p50 did not change. At 40,000/s it
  gains nothing (166 against 159 µs). The gateway gained 1 and 7% in two runs, and the signers 0 to 4%, so both are left alone.
- **Fewer threads** gain little once the slack is raised, and a fixed number would cap bursts and catch-up. Following the load would need one
  more controller, on the path whose latency matters most.
- **Less garbage collection** gained nothing, presumably because a larger heap touches more fresh pages, which are expensive in a virtual machine.

## Not built

- **Fewer than four fsyncs.** The spool, the two votes and the block are one message delay apart, and each precedes a message that
  depends on it. One file for all could merge them only by delaying one. The block's fsync is what makes a cosigned block durable.
- **Writing an envelope once.** The second write is now 59 bytes a payout, and all writes of blocks are under 2% of the profile. The chain would
  depend on files that expire.
- **Decoding protobuf without copies.** All decoding is 2 to 3% of a replica. Avoiding its copy needs a hand-written decoder for each bulk message.
  A payout is now copied once at its full size, by the frame's decoder, and once more into each signer job; the other copies are of the frame.
