# Callers that time out and retry

After an outage of 10 s, callers with a 2 s timeout that retry after 1 s never recovered, although they offered half of the gateway's
capacity. The goal is that they are back to normal within 15 s. A perfect gateway needs 10 s, so all retries together may waste a sixth of its time.

`scripts/benchmark ./custody retries` uses a gateway with TLS on two cores, or on one if there are fewer than 20. Its **capacity** is the highest multiple of 1,000/s with no miss and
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

## Third design: a stage in front of the server

The maintained server stays, but reads only the streams that will run ([design](../internal/gateway/admission/doc.go)). This replaced the read-ahead backlog, the yielding,
the refusal for each abandoned call, and the `Retry-After` and backoff of 8 to 12 s, which had been tuned to this one outage. By the profiles, a shed call costs 3 to 5 µs, TLS included.

All figures are from 11 cores of a shared machine with a load average of 35 to 100. **The gateway's one core signed between 5,000 and 13,000/s from minute to
minute**, so a recovery rarely ran at the speed of the probes before it.

`custody bench` was itself the limit: it needed 450 µs for each receipt, and was 0.85 s late. Its limit of 24,000 calls also turned immediate retries into a busy loop,
which may explain the run without recovery above. That limit no longer applies to HTTP/2, and `--frames` sends calls without `net/http`. It is then at most 20 ms late at 60,000/s.

### Which streams to start

| Option | Result |
|---|---|
| a fixed limit on running calls | not built: an RTT of 400 ms needs 10,000 and a stall 36,000, whereas a p99 of 1 s needs about 3,000 |
| newest first | not built: it needs new stream IDs, and must still tell a stall from an overload to refuse the oldest |
| permits while no goroutine is runnable | 5,500/s with the core partly idle: the sampler wakes together with other goroutines |
| while fewer than 4 a core are runnable (kept) | 10,100/s, p99 0.88 s |
| fewer than 16 or 64 | no more goodput beyond the noise; p99 0.94 to 1.26 s |
| 32, 128 or 512 permits for each sample; 32 with 10 ms between reads and between writes | 5,930, 6,040, 6,070 and 5,440/s, in 25 interleaved samples each. The guess that larger batches would help was wrong. |
| 7 permits for 8 successes | after an outage, 10,000 running calls took 10 s to fall below 4,000; with 3 for 4 (kept), 3 s |

Refusals were first sent at once, after 0.5 s. By calculation, callers that ignore `Retry-After` then need 19 s to recover, and 13 s if the refusal waits until 1 s.

### Stalls

Refusals at 12,000/s on two cores, about two thirds of their capacity, after a stall of 2 or 3 s:

| Variant | Refusals |
|---|---|
| second design | 31,359 and 28,948 |
| a wait limit of 0.5 s | 3,310 to 12,162 in seven runs |
| the same with unlimited permits | 9,732: behind a long run queue, the server itself reads too slowly |
| a limit of the latest successes' duration less 1 s | 0 to 9,571 in twelve runs: the backlog moves into the stage, and the limit falls too early |
| 4 s, for 10 s after a slow answer (kept) | none in nine runs, and 202 in one |

At an RTT of 400 ms, two cores held 8,000/s with a p99 of 1.48 s.

### Results

| `scripts/benchmark BINARY retries`, one core | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|--:|--:|--:|--:|--:|
| capacity, /s | 9,000 | 5,000 | 8,000 | 6,000 | 7,000 |
| twice that: accepted p99 in ms; goodput | 745; 8,868 | 752; 6,844 | 1,076; 7,674 | 856; 6,149 | 823; 6,786 |
| five times: accepted p99 in ms; goodput | 806; 11,572 | 767; 5,926 | 865; 7,641 | 1,004; 5,494 | 798; 7,494 |
| last delayed call with no retry delay, s | 12.7 | 10.7 | **18.9** | 10.1 | 11.3 |
| with a retry delay of 1 s | **16.3** | 10.5 | 14.8 | 10.4 | **15.4** |
| with the backoff, up to 8 s in run 1 and to 4 s since | **16.0** | 12.9 | 13.5 | 13.6 | **17.4** |

Before run 4, a reset that was read late could make an abandoned call count as a stall, and so raise the wait limit beyond the timeout.

The second design signed 2,100/s at 18,000/s and 460/s at 45,000/s. Further recoveries ran at half of the saturated goodput, which is more than the script's capacity.
With a delay of 1 s they took 12.9 s, 16.7 s and over 17 s (while the core signed 5,500/s instead of 9,700/s), and 15.0 s with Go's HTTP client. Callers that retry at once and
ignore `Retry-After` took 16.9 s, where the second design did not recover. Five earlier runs of unfinished variants, at a fixed 5,000 to 6,000/s, did not recover within 16 s.

**The margin is thin.** An ideal gateway needs 10 s. The first second after the outage is half lost, shedding takes about a tenth of the CPU, and the last refused call returns
after 2 s. A probe of 8 s can also pass a few percent above the sustained rate, and each 4% adds a second.

The CPU time of a served call did not change: 275 to 295 µs against 265 to 310, at 6,000/s on four cores. A saturated core needs 80 to 170 µs.

### Results on two cores

`scripts/benchmark ./custody retries` ran three times on 559ec1e, on an otherwise idle machine with 32 AMD EPYC cores and scalar arithmetic.
The last column is one run of 6b1d4b4 on the development machine, with vector arithmetic, while builds and a second cluster ran beside it.
Both commits precede 495899d, since which a stream waits 1 s instead of 0.5 s unless there was a recent overload.

| Figure | Run 1 | Run 2 | Run 3 | 6b1d4b4 |
|---|--:|--:|--:|--:|
| steal time, % | 0.06 | 1.04 | 0.71 | |
| capacity, /s | 12,000 | 13,000 | 12,000 | 14,000 |
| twice that: accepted p99 in ms; goodput | 730; 11,718 | 745; 13,390 | 737; 12,670 | 737; 13,219 |
| five times: accepted p99 in ms; goodput | 767; 10,750 | 760; 11,686 | 760; 10,733 | 783; 14,245 |
| last delayed call with the backoff, s | **16.1** | **17.2** | **18.9** | **16.4** |
| with a retry delay of 1 s | 13.1 | **19.2** | **16.8** | 14.2 |
| with no retry delay | 11.6 | **21.7** | **17.6** | 13.5 |
| new calls in the same three cases, s | 11.2; 11.2; 10.2 | 12.2; 15.2; over 19.2 | 14.2; 13.2; 16.2 | |

**559ec1e missed the goal of 15 s in seven of nine cases, and the backoff missed it in all four runs.** Every delayed call got its receipt.
A further recovery of 6b1d4b4 at 8,000/s, which was 61% of the goodput measured just afterwards, took **23.1 s**.

### Checks

h2spec 2.2.1 passes 140 of 145 cases, and 142 without the stage. In the other two, DATA or HEADERS follow the caller's own reset of a waiting stream, and the stage discards them.
Node 20 gets refusals without a body unless it calls `setLocalWindowSize`. A review found three defects, which are fixed: curl lost a refusal that interrupted a large upload,
one slow upload counted as a stall, and the server's reset of a refused stream could overtake the refusal.

### A burst waits for 1 s

[An evening](rehearsal.md#two-evenings-with-the-admission-stage) shed 126 calls below the capacity. Since commit 495899d, the wait limit is 0.5 s only after a stream has expired or a caller has timed out.
That raised the accepted p99 under overload from about 0.75 to 1.05 s, because of the onset.

One run of the script on that commit, beside other work and with no record of the steal time, found a capacity of 16,000/s, although its saturated probes answered only 13,300 to 14,900/s. The goodput was then 12,376 and 10,181/s at twice and five times
that. **None of its three recoveries ended before the load did**, and 34,000 to 43,000 calls were missed. To rule out the change, I alternated both builds, with retries after 1 s, at half of the goodput
that each had just reached at 24,000/s. That is a lower load than the script's.

| Build | Load, /s | Last delayed call, s |
|---|---|---|
| 495899d | 6,112; 5,580 | 10.5; 14.5 |
| 559ec1e | 6,858; 5,568 | 16.7; 15.2 |

**The goal of 15 s is missed.** The backlog is five seconds of the capacity C, so a goodput G needs 5C / (G − C/2) seconds, and about 2.5 s more at the two ends. That asks for 90% of C while the gateway sheds
two or three times C, and it reaches 64 to 102% at five times. A cheaper served call would not help, since C rises with it. Holding a stream for 1.3 s would cut the attempts and the last wait, but suits only this timeout, and was not tried.

## HTTP/2 over a lossy path

A short rehearsal with the backend 30 ms from its two gateways, at 0.1% loss, fell behind from its first second and reached a p99 of 25 s. The gateways
were half idle. Receipts at 12,000/s are 240 Mbit/s, and CUBIC carries about 15 Mbit/s on one such connection, so 16 connections delivered
11,450/s. The old stream limit had hidden this at times, by opening more connections.
