# A caller that did not read passed the memory limit, and blocked others

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** An HTTP/2 caller that stopped reading held its responses, and another caller got 429 for full memory.

**Cause.** Only batch responses could be evicted. The others were flushed after the handler had released its reservation, and the server cannot reset a stream while the socket is not read.

**Fix.** Every response is flushed under its reservation, and can be ended for its memory. A write to the socket has a deadline of 10 s.

**Cost.** One flush in each handler.

**Test.** `TestUnreadResponseOfEachRouteYieldsItsMemory` in `internal/gateway`, and `TestCallerThatDoesNotReadItsSocketIsDisconnected` in its package `admission`.

**Without the fix.** The first test fails without the flush, and the second without the deadline. `TestUnreadResponseIsChargedItsSize` fails without the charge.
