# The SDK's engine, and admission in a stall

## Structure

`client` and `coordinator` called each other through twelve callbacks, and had nine nouns for a group of requests. The engine is now
`internal/sdk`. It receives on the connections, and each task is a loop that waits for the coordinator's events: due, started and
complete. The nouns are call, envelope, task, session and job. The wire's "call" became "submission".

The public types stay in `client` and are converted at the boundary. Aliases of internal types would have saved one allocation a call, and
would have hidden the API's documentation. The chunk disappeared: an envelope holds items, and each item points to its call.

An envelope used to take its first call's deadline, so a call could end after 10.2 s. Each call now has its own timer, and an envelope
has no deadline that a caller sees.

## Three defects of admission

The probe of this section was [later replaced](admission-window.md).

1. The window was capacity × 0.6 s, and the capacity followed the throughput, which is window / latency. Above 0.6 s of latency that is a
   geometric decay: `custody dev --rtt 400ms` signed 245 to 345 requests a second.
2. Calls were refused after waiting 1.2 s, or 2 s without a quorum, so the return of a party cost tens of thousands of misses.
3. A call whose caller had left was still sent and signed.

**The window's duration** is now twice the base latency, and at least 0.6 s.

| Estimate of the base latency | Result in the queue model |
|---|---|
| the lowest recent latency | Not built. Under overload that latency is the window's own duration, so the window would double without end. |
| any call that met a nearly empty window | One call that spanned a stall of 4 s made the window 4 s long. Overload after it had a p99 of 4.8 s, and a plain stall had 1,300 to 2,900 refusals in about 25,000 calls, together with the next defect. |
| a probe at a quarter of the window, only after an overload | At 1.6 s the answers come in clumps that look like stalls, so no overload was seen and no probe was made. |
| **a probe whenever calls wait and the estimate has expired, repeated if it more than doubles** | Every latency from 0.1 to 2 s is served, also after a step from 0.1 s. |

On real processes, `--rtt 400ms` with 8,000 requests a second in calls of 50 has no miss in 20 s and a p99 of 1,353 ms.

**A stall or overload.** Serving the newest call first keeps the accepted latency low under overload. After a stall it makes the oldest call
wait for the whole drain, so there the oldest goes first. The two are told apart by one number: by how much arrivals exceeded answers.

- Subtracting admissions, not answers, was wrong. When the window shrinks, nothing is admitted although the backlog drains.
- At first a stall added nothing to that number. Under overload, one pause of the SDK itself then kept 131,072 calls, whose stacks prolonged
  the pause. One run in four fell from 50,000 to 29,000 a second. A stall now counts as answering at 1.5 times the capacity.
- Opening the window during a stall was not built. Its envelopes would compete with the catch-up of the party that everybody waits for, and
  their calls could no longer end as "sent nothing".

**The mutex convoy.** The first version kept admission's mutex, and made waiting cheap enough that many callers did. At 70,000 single calls a
second, 65,000 goroutines were queued on the mutex, the answers that would have made room were queued behind them, and that looked like a
stall. The goodput was 860 to 3,700 a second. Callers now push on a lock-free stack, and one goroutine runs admission and the batchers, which
became state machines without clocks or locks. It wakes about twice for each envelope.

## A returning party

- A party is *slow* if its ping is overdue, and *silent* if it also sends nothing else. Only a silent one loses its sessions, and after 256 KiB
  its envelopes. Before, a ping behind envelopes made a party on a full link look dead.
- A new connection asked for the whole pool, 1.5 MB for a gateway, and its first results waited behind that. It now grows in steps of 1,024.

These two were not measured by themselves. In a trace of disjoint paused pairs on the emulated reference network at 12,000 a second (one run,
worst window 723 ms), signing took 40 to 210 ms after the outcome at each change of pair, and the rest was the wait for the outcome.
Starting sessions with a party that is still catching up could save a part of that, and was not built.

## Lookups

A signing job of a lookup read the message from the signer's own replica, so four parties had to have it. Sending the request again would
have worked, at the cost of a second round of ordering. The job now carries the message instead, and the gate checks it as before. A mix
with 90% lookups at 12,000 a second and 30 ms RTT has a p50 of 174 ms and a p99 of 192 ms.

## Many submitters

Thirty SDK processes and the cluster shared 16 cores of a shared host, at 30 ms RTT, with one run for each figure.

| Gap for each envelope in flight; longest gap | 2,000 a second in all: p50; worst p99 | 12,000 a second |
|---|---|---|
| **0.7 ms; 40 ms** | 304; 701 ms | 394; 790 ms |
| 2.5 ms; 100 ms | 235; 575 ms | 379; 865 ms |

The longer gap also added 6 ms to one submitter's p99 at 80 ms RTT, so it was dropped. The cost is in the number of envelopes, each of which
has a session of the log key: the replicas spend 3 ms on a signature at the lower rate.
