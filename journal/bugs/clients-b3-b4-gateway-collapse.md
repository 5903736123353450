# An overloaded gateway signed nothing, and did not recover

Status: fixed. Rank 1.

**Found by** models that tested the gateway under overload and after outages.

**How it showed.** Above its capacity a gateway refused every call. After an outage, callers that retried kept it in that state, even with the documented backoff.

**Cause.** Refusing a call inside the HTTP/2 server costs half as much CPU time as signing one, and over HTTP/1.1 each retry also costs a TLS handshake. So the retries alone could use up the gateway.

**Fix.** f731bf7 [sheds HTTP/2 streams](../gateway-retries.md) before the server reads them. HTTP/1.1 calls now wait for the same permits, and a refused one lost its connection, [until that proved insufficient](clients-http1-no-recovery.md). New connections
wait in the kernel until there is CPU time, and old ones are closed before their handshake. With 8,000 new HTTP/2 calls a second, a gateway that had signed 998 a second then signed 1,237.

The gateway below shared one CPU with three busy loops. It got 700 new calls a second over TLS, from callers that retry with the documented backoff. Each cell is one run on a shared machine,
and gives the time from the end of the outage until fewer than 700 calls were open.

| Outage, s | HTTP/2, s | HTTP/1.1, s | HTTP/1.1 at 97c0637 |
|--:|--:|--:|---|
| 10 | 4 | 4 | not run |
| 40 | 29 | 37 | no recovery within 126 s: 528 receipts a second, and 50,817 calls open |
| 70 | 98 | 53 | not run |

The gateway signed 1,195 to 3,586 calls a second meanwhile, so 700 is at most 60% of its capacity. The time is that of signing the backlog: 49,000 calls at 500 spare a second take 98 s. No gateway
drains them within a fixed 15 s.

**Cost.** A saturated gateway may close an HTTP/1.1 connection unread, which its caller must treat as an unknown outcome.

**Test.** The tests of `internal/gateway/admission`, such as `TestNewConnectionsYieldToRunningAndDelayedCalls`, and `TestHTTP1CallWithoutPermitIsRefusedAndKeepsItsConnection` in `internal/gateway`.

**Without the fix.** These tests fail without the listener's wait and without the HTTP/1.1 permit, and `TestCallWithoutPermitGetsTheDocumentedRefusal` without the HTTP/2 permit. All passed when the server
did not pass its limiter to the handler, which `TestServerLimitsHTTP1Calls` now detects. `TestServerLimitsNewConnections` fails if the server does not wrap its listener.

## What all fixes cost without overload

`custody bench --via gateway --payouts --rate 12000 --duration 20s` ran against `custody dev --rtt 30ms`, over HTTP/1.1, on one machine with 32 cores and scalar arithmetic. The builds alternated, and no run had a miss.

| Build | p50, ms | Worst window, ms | CPU a signature, µs | Steal time |
|---|--:|--:|--:|--:|
| 97c0637 | 129 | 163 | 1,009 | 1.3% |
| 483b892 | 135 | 298 | 1,083 | 6.3% |
| 97c0637 | 146 | 267 | 1,085 | 17.0% |
| 483b892 | 129 | 164 | 971 | 0.1% |
| 97c0637 | 127 | 144 | 913 | 0.0% |
| 483b892 | 161 | 353 | 1,159 | 23.0% |

Steal time dominates the differences. Between the two runs without it, the worst window is 20 ms higher and the CPU time 6% higher. A call that waits for a permit may also make the tail worse on a contended host; these runs cannot separate that.
