# A large call with a wrong token, path or method got a broken pipe

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** A batch of 15,000 got no 401, 404 or 405 if its caller wrote the whole body before reading.

**Cause.** Those refusals closed the connection without reading the body.

**Fix.** They discard the body first. At most 64 uploads without a token are read at a time.

**Cost.** A caller without a token can make the gateway read and discard those bodies.

**Test.** `TestCallerThatWritesItsWholeBodyFirstGetsEachRefusal` in `internal/gateway`.

**Without the fix.** The test fails with a broken pipe, without the discarding for 401 as well as without that for 404 and 405.
