# Callers that time out and retry

After an outage of 10 s, callers with a 2 s timeout that retry after 1 s never recovered, although they offered half of the gateway's
capacity. The goal is that they are back to normal within 15 s. A perfect gateway needs 10 s, so all retries together may waste a sixth of its time.

`scripts/benchmark ./custody retries` uses a gateway with TLS on two cores. Its **capacity** is the highest multiple of 1,000/s with no miss and
a p99 under 1 s. At half of that, three parties are paused for 10 s. Callers are **back to normal** when the last delayed call has its receipt.
The script also prints the earlier time from which the new calls of every second have a p99 under 2 s.

## Causes

1. Beyond 1,024 streams, Go's HTTP/2 client opens a TLS connection for each waiting call.
2. With more streams, the server's default write scheduler becomes quadratic: for each frame it visits every open stream.
3. A gateway without spare CPU reads its sockets only as fast as it signs, because the readers are eight goroutines among thousands.
   7 to 9 MB of calls waited in the sockets, which is more than their timeout, so it signed at full rate for callers that had left.
4. A quick 429 brings a caller back after 1 s, and a timeout after 3 s. So refusing tripled the attempts.

## First design: defer calls and delay refusals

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

## Second design: refuse stale calls and spread the retries

All figures are from a shared 32-core machine with a load average of 100 to 400. The gateway had its own cores, but their speed varied by a
quarter from minute to minute, so small gains could not be measured.

`custody bench` needs about 250 µs a call and holds at most 24,000 calls, which shields the gateway. Unless stated otherwise, the load therefore came from a
throwaway generator that writes HTTP/2 frames on eight connections, has no such limit, and checks only that each receipt names its request.
Against it, the first design on one core never recovered with a backoff of 1 to 5 s, and accepted calls had a p99 of 5.5 s at 18,000/s and 30 s at 45,000/s.

**The root cause is the cost of an attempt.** Signing is about a quarter of the gateway's CPU time. Most of the rest is the HTTP/2 server: channel
operations between its goroutines (15%), a system call for almost every response (15%), allocation and stack growth. Header decoding is a few percent,
and handshakes do not appear. A signed call costs about 120 µs and a refusal 55 to 75 µs, even before its body is decoded. The earlier estimate of a third was wrong.
With a backlog of five seconds of capacity, 15 s allow less than one wasted attempt for each caller. So callers must stay away for about as long as the backlog takes to drain.

| Variant, single runs on one core with a capacity of about 8,500/s | Result |
|---|---|
| refuse once the socket has not been empty for 0.5 s | refusals below the capacity; p99 3.1 s at twice the capacity and 13 s at five times |
| read ahead with timestamps and a window of 8 MiB, and refuse by age | 11 s and 17 s: the queue moved to the responses, for which the server starts a goroutine every 4 KiB |
| the same, and the reader yields after every two calls (kept) | 2.3 s and 7 s |
| a goroutine that merges writes; a delay before small writes; no timers for streams | no gain beyond the noise |
| `Retry-After` of 2 to 5 s | no recovery: the refusals alone took the whole CPU |
| callers that retry within 1 s of a timeout | no recovery: calls wait for more than 2 s, so no refusal reaches its caller |
| one refusal for each abandoned call during the outage (kept), with a `Retry-After` of 7 to 10 s | 18.5 s with immediate retries |
| `GOGC=250` (two cores) | no clear gain, and over 2 GiB with stalled uploads, so it was removed |

A backoff of 5 to 10 s took 15.4 s (two cores, `custody bench` without its limit). With 8 to 12 s, which is also the `Retry-After`, on two cores:

| Run | Capacity | With the backoff: new calls, all calls | Retrying at once after a timeout, but obeying `Retry-After` |
|---|--:|---|---|
| 1 | 15,000/s | 2 s, 13.4 s | 15 s, 27.6 s |
| 2 | 13,000/s | 1 s, 13.6 s | 1 s, 13.3 s |
| 3 | 16,000/s | 2 s, 13.4 s | 4 s, 16.0 s |

The backoff was chosen for this length of outage, and longer outages were not measured. Its cost is that a call that fails once takes 10 s or more.

In those runs the p99 of accepted calls was 2.4, 1.3 and 1.2 s at twice the capacity, and 6.3, 6.1 and 3.3 s at five times. The last stale calls of each
connection were signed, because their handlers started after the overload had ended. With that fixed, at the same rates:

| Load | p99 of accepted calls | Goodput, onset included | p99 of refusals |
|---|---|---|---|
| twice the capacity for 8 s | 1.20, 1.23, 1.17 s | 3,600, 9,900, 10,100/s | 1.9, 1.4, 1.4 s |
| five times for 4 s | 1.19, 1.46, 1.45 s | 1,700, 3,200, 2,900/s | 5.9, 4.4, 5.4 s |

**At five times the capacity, and in one run at twice, the gateway signs almost nothing after the first seconds.** The p99 holds only because it refuses the rest.

One run of the script, where the generator and the cluster were short of CPU and so the capacity came out as 9,000/s: recovery in 12.8, 13.1 and 12.9 s with the backoff,
a delay of 1 s and none. Accepted calls had a p99 of 2.3 and 3.1 s, which includes their wait inside the generator.

### On an idle machine

`scripts/benchmark BINARY retries` ran three times on fd41816, on 32 idle cores with vector arithmetic. `ed25519.Verify` took 78 to 83 µs.
Recovery counts from the end of an outage of 10 s at half the capacity.

| Figure | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| capacity of a 2-core gateway, /s | 16,000 | 16,000 | 17,000 |
| twice that: accepted p99 in ms; goodput | 1,249; 8,414 | 1,408; 5,750 | 1,177; 5,149 |
| five times: accepted p99 in ms; goodput | 1,555; 5,355 | 1,684; 8,135 | 1,571; 5,852 |
| recovery with the backoff, s: new calls; last delayed call | 11.2; 31.1 | 11.2; 31.7 | 1.2; 13.3 |
| with a retry delay of 1 s | 15.2; 27.4 | 15.2; 27.4 | 6.2; 18.1 |
| with no retry delay | 11.2; 23.1 | 4.2; 15.6 | **none within 19.2 s**; 247,687 misses |

**The last delayed call had its receipt within 15 s in only one of the nine cases.** The run without recovery was not investigated.

### A server loop of our own

A prototype of about 900 lines on `x/net`'s framer kept waiting calls without a goroutine, and limited the running ones. A refusal cost about 7 µs.
In single runs on one core it signed about 13,000/s. With 4,096 running calls its p99 was 0.65 s at twice that rate and 0.75 s at five times, with a goodput of 13,000 and
11,200/s. An earlier version recovered in 9.8 s at 6,000/s, with immediate retries and a `Retry-After` of 1 s. It was rejected and never committed: the
entry to a payment service should be a maintained HTTP/2 implementation. Batches avoid the same cost.

### HTTP/1.1

Each timeout costs a handshake, and nothing was changed for it. With `GODEBUG=http2client=0 custody bench`, two cores held 4,000/s and not 8,000/s.
With the backoff, callers at 2,000/s recovered in 12.8, 12.6 and 12.9 s. They did not recover at 4,000/s, or at 2,000/s with immediate retries
(one run each, in which the generator was itself 6 and 16 s late).

## HTTP/2 over a lossy path

A short rehearsal with the backend 30 ms from its two gateways, at 0.1% loss, fell behind from its first second and reached a p99 of 25 s. The gateways
were half idle. Receipts at 12,000/s are 240 Mbit/s, and CUBIC carries about 15 Mbit/s on one such connection, so 16 connections delivered
11,450/s. The old stream limit had hidden this at times, by opening more connections.
