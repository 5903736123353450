# Thousands of HTTP/2 connections take more than the documented memory

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** With 15,000 HTTP/2 connections, 12,000 calls a second and a stall of 6 s, the gateway took 2,143 to 2,460 MiB, where 2 GiB should suffice.

**Cause.** An idle connection takes about 100 KiB of resident memory in TLS, the HTTP/2 server and the admission stage, and no budget counts it.

**Attempt.** An idle connection no longer holds a read buffer of 32 KiB, after which one run took 2,188 MiB. A soft memory limit would hold the figure, but the collector would then take up to half of the CPU time exactly under overload, so we did not build it. One HTTP/2 connection carries all calls of a backend, so few are needed.

A later profile of an idle connection showed 31 kB in the stacks of its four goroutines, and 15 kB of heap, of which TLS has the largest parts. Ending the stage's writer while it is idle gave 56 kB, which still exceeds the allowance, and was not kept.

**Second attempt, which was kept.** About half of the peak was garbage, since the collector lets the heap double. The gateway now sets a soft memory limit of 1,900 MiB, and raises it whenever the live heap could not grow by a quarter. That bounds the collector's work, which was the objection to a fixed limit.

A gateway on two cores had 17,000 HTTP/2 connections and got 7,500 calls a second for 30 s, during 24 s of which three parties were paused. The last two runs of each build alternated.

| Build | Peak resident memory, MiB | CPU time in the collector | Receipts |
|---|---|---|---|
| before | 2,505, 2,598, 2,552 | 4 to 6% | 6,196, 20,390, 9,553 |
| after | 1,764, 1,676, 1,899, 1,820 | 6 to 13% | 6,374, 15,755, 11,586, 15,673 |

The first figure, with 12,000 calls a second, was not reproduced on these cores, because the gateway shed most of those calls. `TestMemoryLimitReducesHeapGrowthOnlyToItsMinimum` in cmd/custody tests the limit.

**Third step.** A connection that has made a call holds 20 kB of heap and 28.6 kB of stacks. That is 54 kB at the smallest growth of the heap, and 68 kB at the default, against the 50 KiB that each connection above 20,000 is allowed.
Most of it belongs to TLS and the HTTP/2 server. So at most 20,000 connections may now use HTTP/2, and a further one closes the one that has been unused for longest. The allowance then applies only to HTTP/1.1.
The limit on file descriptors did not permit a run with so many.

**Cost.** A backend with more than 20,000 HTTP/2 connections to one gateway loses its idle ones.

**Test.** `TestHTTP2ConnectionBeyondTheLimitClosesTheOldest` in `internal/gateway`. It replaces an expected failure that measured one connection against the allowance.
