# Idle HTTP/2 connections keep their buffers, and the gateway exceeds 2 GiB

Status: fixed. Rank 1.

**Found by** a model that tested the documented limits.

**How it showed.** After one batch of 40 payouts on each of 9,000 HTTP/2 connections, the gateway took 2,896 MiB.

**Cause.** Each connection kept three empty buffers of up to 256 KiB. The framers and TLS also keep the size of their largest frame. No budget counted any of them.

**Fix.** Empty buffers return to a pool. Each connection is charged for what remains, in one budget with the calls, and the gateway closes the longest unused connections when that is full.
So a pool of more than about 6,000 idle connections that have each carried a large batch loses its oldest ones. [The gateway's memory](../gateway-memory.md) has the design and the measurements.

**Test.** `TestIdleHTTP2ConnectionsStayWithinTheirCharge`, `TestConnectionBeyondTheMemoryLimitClosesTheOldest` and `TestCallsTakeMemoryOnlyFromUnusedConnections` in `internal/gateway`. The script now measures 1,716 MiB.
