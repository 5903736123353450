# One oversized header ended an HTTP/2 connection with all its calls

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** A header of 17 KB got GOAWAY with `COMPRESSION_ERROR`, and the other calls of the connection had unknown outcomes.

**Cause.** The HTTP/2 server does not decode a string above its limit on headers, and so loses the HPACK state.

**Fix.** The admission stage, which decodes every block anyway, answered 431 itself, [until that lost some refusals](http2-header-refusal-lost.md).

**Cost.** The 16 KiB now include the 32 bytes that HTTP/2 counts for each field, without the allowance of 320 bytes for them. A header list above 128 KiB still ends the connection.

**Test.** `TestOversizedHTTP2HeaderFailsOnlyItsCall` in `internal/gateway` fails if the stage passes the block on. `TestOversizedHeaderListFailsOnlyItsStream` in its package `admission` checks the other streams.
