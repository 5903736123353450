# The cost of a small envelope in the transport and the mempool

An envelope cost the servers [about 7.5 ms of CPU time](where-the-time-goes.md), and the goal was 4,000 to 6,000 envelopes a second. This file covers what each frame and envelope costs below the client API.

## Profile

`custody dev --rtt 30ms` ran on six cores, with 30 clients and about 340 envelopes a second. Writing frames took 18% of the replicas' time, reading them 8%, the event loop 15%, the spool 5% and the envelopes' signatures 4%.
About half of the total is paid for each block. The writer's own hand-offs were 3%, so the cost of a frame is mostly its system calls. We had expected wake-ups and allocations to matter more.

`BenchmarkSmallEnvelopes` runs five hosts without sockets. At 5,000 envelopes a second, one host took 150 µs for each, of which the signature was 40. So ordering is no limit at that rate.

## Changes

| Change | Before | After |
|---|---|---|
| The spool starts its fsync as late as the next acknowledgements allow, or at a proposal, and writes small envelopes together. At 1,000 a second, in µs for each envelope and host: | 419, 411, 378 | 333, 317, 312 |
| the same at 5,000 a second | 146, 149, 158 | 122, 132, 132 |
| The replica's writer to a signer yields once before it takes its frames. Writes in 8 s, at two replicas: | 5,993 and 6,226 | 1,370 and 1,417 |
| The limit of a submitter's unread responses is checked only above 32 KiB on a connection. It took a global lock and 32 others for each frame. | | not timed alone |
| All three, in the cluster. The replicas' µs for each envelope: | 8,654, 8,363, 7,841 | 8,275, 8,239, 7,601 |

The benchmark's p50 at 1,000 a second was 65 to 71 ms before, and 64 to 68 ms after. The cluster's was 183 to 217 ms, and 166 to 210 ms. An earlier pair at 5,000 a second showed no gain, with 149 and 148 µs.
Three other runs at that rate failed, with both builds. We have no record of their errors, but we later reproduced two causes, both in the benchmark:

- It signed all envelopes before the run, with a lifetime of 15 s. So the end of a run of 80,000 had expired. Each lifetime now starts at the envelope's due time, and that run passes.
- It took a refusal for a failure. A pause of 1.2 s filled the sole submitter's quota of 4,096 envelopes, as a stall of the shared disk would. The benchmark now reports the refusals.

## Not built

- **Yielding on every lane.** In one run it merged under a tenth of the frames to clients, and it would put votes behind other work.
- **Writing on the sender's goroutine.** It saves at most the 3% above, and would put twelve system calls for each vote into the event loop.
- **Checking signatures in batches.** At 4,000 a second the checks take a quarter of a core, so two rarely overlap unless one waits.
- **Skipping the read that finds a socket empty.** Go clears a socket's readiness before each read, so a packet could be missed.
