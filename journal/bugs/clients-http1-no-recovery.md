# HTTP/1.1 callers kept a gateway overloaded after a long outage

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** Callers with unbounded connections and the documented backoff sent 70% of the capacity of a gateway that shared one CPU with nine busy loops. The capacity was that for 256 concurrent callers, 170 to 200 calls a second. 195 s after an outage of 40 s it signed 85 of 135 new calls a second, and 150 s after one of 70 s, 29 of 123.

**Cause.** With a backoff of at most 4 s, the rate of attempts grows with the backlog. A refusal closed its connection, so each attempt needed a new one. Accepting and closing those that were too old took 59% of the CPU time, and handshakes 21%.

**Fix.** A refused call keeps its connection. Over HTTP/1.1, `Retry-After` is random, and its mean grows with the time for which the gateway has been shedding.

After an outage of 70 s the backlog then drained.

**Cost.** After a long overload a call can be told to wait for up to 240 s, even if capacity is free earlier. Callers that ignore `Retry-After` were not measured, and the fix does not slow them.

**Test.** `TestHTTP1RetryAfterGrowsWithTheOverloadAndIsSpread` in `internal/gateway` fails without the growth. `TestHTTP1CallWithoutPermitIsRefusedAndKeepsItsConnection` replaces a test that required the opposite. No automated test runs the whole outage.
