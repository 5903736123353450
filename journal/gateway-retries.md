# Callers that time out and retry

After an outage of 10 s, callers with a 2 s timeout that retry after 1 s never recovered, although they offered half of the gateway's
capacity. The goal is that they are back to normal within 15 s. A perfect gateway needs 10 s, so all retries together may waste a sixth of its time.

`scripts/benchmark ./custody retries` finds the capacity of a gateway with TLS on two cores, pauses three parties for 10 s at half of it, and
prints the time until the last delayed call has its receipt.

## Causes

1. Beyond 1,024 streams, Go's HTTP/2 client opens a TLS connection for each waiting call.
2. With more streams, the server's default write scheduler becomes quadratic: for each frame it visits every open stream.
3. A gateway without spare CPU reads its sockets only as fast as it signs, because the readers are eight goroutines among thousands.
   7 to 9 MB of calls waited in the sockets, which is more than their timeout, so it signed at full rate for callers that had left.
4. A quick 429 brings a caller back after 1 s, and a timeout after 3 s. So refusing tripled the attempts.

## Steps

Single runs on 8-core virtual machines, with a capacity of about 10,000/s. All have the raised stream limit.

| Variant | Rate | Recovery |
|---|--:|---|
| nothing else | 4,000 | none in 28 s |
| a write scheduler that visits only streams with output | 4,000 | 21 s |
| calls deferred while their socket has a backlog, newest first | 4,000 | none |
| both | 4,000 | 13 s |
| both | 5,000 | none, in three runs |
| both, and callers that wait 2.5 s, as a larger `Retry-After` would make them | 5,000 | none |
| both, and 429s delayed by 2.5 s | 5,000 | 21 s |
| the same with `GOGC=400` | 5,000 | 23 s, and 1.4 GB |

The stack of deferred calls, with its timer, was then replaced by one channel that the reader closes, since the SDK already serves the newest
first. On the virtual machines that recovered in one run of four, but there the generator itself was up to 2 s late. On faster cores, at 5,000/s of
15,000/s, it took 7 s against the stack's 16 s, and at 7,500/s it took 17 s twice.

On a quiet 32-core machine with scalar arithmetic, at half of a capacity of 11,000 to 13,000/s, three alternating runs:

| | Recovery | p99 of accepted calls at twice the capacity |
|---|---|---|
| `GOGC=100` | 22 s, none, none | 2.4, 2.0, 2.8 s |
| `GOGC=250` | 22 s, 17 s, incomplete after 21 s | 2.7, 2.2, 1.9 s |

A first series on the development machine was worthless: other work left the gateway 1.3 of its two cores.

## HTTP/2 over a lossy path

A short rehearsal with the backend 30 ms from its two gateways, at 0.1% loss, fell behind from its first second and reached a p99 of 25 s. The gateways
were half idle. Receipts at 12,000/s are 240 Mbit/s, and CUBIC carries about 15 Mbit/s on one such connection, so 16 connections delivered
11,450/s. The old stream limit had hidden this at times, by opening more connections.
