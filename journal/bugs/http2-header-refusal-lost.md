# An HTTP/2 caller could miss the 431 for its oversized headers

Status: fixed. Rank 2.

**Found by** a model that tested the [fix for oversized headers](clients-http2-header-ends-connection.md).

**How it showed.** Node 20 got 891 of 3,000 such refusals without their body, and 49 of 200 calls with uploads of 300 kB had not ended after 15 s. curl 7.88 with a body of 3 MB exited with 92 and showed no status, in 8 of 8 runs.

**Cause.** The admission stage answered at once. It did not wait for flow-control credit, and it reset the stream during its upload. Over HTTP/1.1 the handler closed the connection without reading the body, so a caller that writes before it reads got a broken pipe.

**Fix.** The stage no longer answers. It replaces the header list with a small one that has the token and the original size, and the handler discards the body and answers 431 for both protocols. The same Node calls then all got the status with its body, and so did curl.

**Options.** Queuing the refusal like that of an expired stream would have waited for credit. To let an upload finish, the stage would also have had to manage that stream's window, which the server already does.

**Cost.** Such a call needs a permit like any other, so an overloaded gateway can answer it with 429. Without the token it ends its connection gracefully, as other calls without one do.

**Test.** `TestHeaderRefusalKeepsItsBodyWithoutCredit`, which moved to `internal/gateway` to run against the real server, and `TestCallerThatWritesItsWholeBodyFirstGetsEachRefusal` failed before the fix.
