# Thousands of HTTP/2 connections take more than the documented memory

Status: open. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** With 15,000 HTTP/2 connections, 12,000 calls a second and a stall of 6 s, the gateway took 2,143 to 2,460 MiB, where 2 GiB should suffice.

**Cause.** An idle connection takes about 100 KiB of resident memory in TLS, the HTTP/2 server and the admission stage, and no budget counts it.

**Attempt.** An idle connection no longer holds a read buffer of 32 KiB, after which one run took 2,188 MiB. A soft memory limit would hold the figure, but the collector would then take up to half of the CPU time exactly under overload, so we did not build it. One HTTP/2 connection carries all calls of a backend, so few are needed.

A later profile of an idle connection showed 31 kB in the stacks of its four goroutines, and 15 kB of heap, of which TLS has the largest parts. Ending the stage's writer while it is idle gave 56 kB, which still exceeds the allowance, and was not kept.

**Test.** `TestIdleHTTP2ConnectionFitsItsMemoryAllowance` in `internal/gateway` is an expected failure. It estimates 61 kB for a connection without a call.
