# HTTP/1.1 callers kept a gateway overloaded after a long outage

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** Callers with unbounded connections and the documented backoff sent 70% of the capacity of a gateway that shared one CPU with nine busy loops. The capacity was that for 256 concurrent callers, 170 to 200 calls a second. 195 s after an outage of 40 s it signed 85 of 135 new calls a second, and 150 s after one of 70 s, 29 of 123.

**Cause.** With a backoff of at most 4 s, the rate of attempts grows with the backlog. A refusal closed its connection, so each attempt needed a new one. Accepting and closing those that were too old took 59% of the CPU time, and handshakes 21%.

**Fix.** A refused call keeps its connection. Over HTTP/1.1, `Retry-After` is random, and its mean grows with the time for which the gateway has been shedding.

The table gives the time from the end of the outage until less than a second of calls was open. Each figure is one run on three shared cores.

| Outage, s | Before, s | After, s |
|--:|---|---|
| 10 | 7 | 21 and 32 |
| 40 | none within 195 | 24 |
| 70 | none within 150 | 156 |

A further run of 10 s had not recovered after 79 s. Its probe of 8 s had found a capacity of 305 a second, against 163 to 206 in all others, and the gateway did not keep up with 70% of that even before the outage.
It signed 140 to 300 a second throughout the backlog. The two runs above came after it, with a probe of 18 s.

Two later runs had an outage of 70 s and a probe of 15 s. At 70% of the capacity of 184 a second, the gateway recovered in 60 s, and `Retry-After` reached 59 s. At 100% of 187 a second,
it signed 148 to 410 a second in each 10 s, and the open calls fell from 13,199 to 1,849 in 320 s. There `Retry-After` reached 240 s, and stayed above 190 s when fewer than ten calls a second were refused.
The 156 s above are no collapse either: with 30% of its capacity to spare, a gateway needs 163 s for the calls of 70 s.

**Cost.** After a long overload a call can be told to wait for up to 240 s, even if capacity is free earlier, and the last calls of a short outage also come later. Callers that ignore `Retry-After` were not measured, and the fix does not slow them.

**Test.** `TestHTTP1RetryAfterGrowsWithTheOverloadAndIsSpread` in `internal/gateway` fails without the growth. `TestHTTP1CallWithoutPermitIsRefusedAndKeepsItsConnection` replaces a test that required the opposite. No automated test runs the whole outage.
