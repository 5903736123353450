# After an eviction, an HTTP/1.1 connection answered every call with 503

Status: fixed. Rank 2.

**Found by** a model that tested the gateway on real processes.

**How it showed.** At the memory limit, the body of a refused call arrived just as another call ended that upload. The connection stayed open, but no later call on it was signed: 198 and 174 of 15,000 connections.

**Cause.** A regression of the [fix for refused uploads](refused-uploads-escape-memory-limit.md). A read deadline after the body's end fails the server's background read, which cancels the connection's context.

**Fix.** Each response to an evicted call closes its HTTP/1.1 connection.

**Cost.** None.

**Test.** `TestEvictionOfARefusedCallClosesItsHTTP1Connection` in `internal/gateway` failed before the fix.
