# An HTTP/2 caller can miss the 431 for its oversized headers

Status: open. Rank 2.

**Found by** a model that tested the [fix for oversized headers](clients-http2-header-ends-connection.md).

**How it shows.** Node 20 got 454 of 770 such refusals without their body. curl 7.88 with a body of 3 MB exited with 92 and showed no status, in 4 of 4 runs.
Once, 50 Node callers with such headers and bodies of 300 kB did not finish within 10 s; the test program was not ruled out.

**Cause.** Unlike a 429, this refusal does not wait for flow-control credit. For curl, the likely cause is the reset that stops its upload.

**Next.** Queue the stream as an expired one is queued. That was not tried. The fix stays, since before it such a call ended all others of its connection.

**Test.** `TestHeaderRefusalKeepsItsBodyWithoutCredit` in `internal/gateway/admission` is expected to fail.
