# Several clients on one cluster

Each SDK behaved as though it were alone. The parties now report the other connections' open load in each pong, and the SDK
scales its window, its frame rate and its hedges by it. The rules of the window below were [later replaced](admission-window.md).

## Results on separate machines

These are from the reference network, with `bench --payouts`. Each figure is one run.

| Case | Before | After |
|---|---|---|
| 4 submitters at twice the capacity of about 45,000/s: p99 of accepted requests | 4.9 s | 1,262 and 1,339 ms |
| the same: goodput; shares | | 40,070 and 37,907/s; 7,100 to 11,100/s |
| the same: p99 of a quiet fifth submitter, which had no miss | | 667 and 745 ms |
| 30 submitters at 12,000/s: p50 / p99 | 471 / 955 ms, one load machine | 198 / 295 ms, four load machines |
| the same: stall at a return after 15 s, one 8-core load machine | 6.0 s | 3,422 ms, at 79% CPU |
| the same with four load machines (one submitter: 1,677 ms) | | 2,593 ms |

"After" lacks the change to the stall credit below.

## Causes

1. **Probes measured the others' queues.** A window lasts twice the base latency. A probe that empties only one client's queue
   finds nearly the full latency, so the windows raised one another to 4 s. The first guess, that the initial windows are too large, explains only 0.7 s.
2. **Throughput is proportional to the window,** and the window to the throughput, so any unequal share persisted: 749 to 3,047/s among four equal clients.
3. **Frames, not requests, cost the CPU.** Thirty clients sent up to 1,500 envelopes a second, each with its own session for the log key, and each had the whole hedge rate.
4. **Key queries were repeated every 200 ms** while their answers, for 2,000 keys at a client's start, were still on the way.

## Local runs

One shared machine, nine cores, emulated packets, single runs. "Scaled" divides the assumed capacity and the hedge rate by four, like the links.

| Case | Before | After |
|---|---|---|
| 4 × 5,000/s at 25 Mbit/s, scaled: highest p99 of accepted requests | 7.3 s | 1.35, 1.38 and 1.57 s |
| the same: goodput | 7,847/s | 7,246, 7,483 and 7,158/s |
| 4 × 12,500/s, scaled | | 1.9 s |
| 4 × 5,000/s at 25 Mbit/s, not scaled (one client before: 3.2 s) | 9 s, `unavailable` | 5.1 and 5.7 s, `overloaded` |
| 4 × 7,000/s at 40 Mbit/s, not scaled, at a load average of up to 300 | | 5.0 and 3.0 s; 2.4 s before the change to the stall credit |
| 10 × 600/s at 50 Mbit/s: stall at a return after 15 s (one client: 1.8 s) | 5.8 s | 2.7 s |
| one client, 8,000/s at 400 ms: p99, no miss | 2,159 ms | 2,075 ms |
| a 15,000-payout file through the gateway, eight runs | 752 to 873 ms | 695 to 927 ms |

Thirty local clients collapsed to almost no goodput. That was the emulator: with two cores of its own there was no miss.

## Rejected and wrong

- **The share of the log's growth,** from the tree sizes in outcomes, needs no wire change. But it needs answers, which a stall lacks. With an
  additive increase for fairness it gave a p99 of 6.6 s, and one client took 59%.
- **Measuring throughput over half a window duration.** A shared FIFO queue answers each client in bursts, so short periods overestimate.
  In the model, 30 clients had a p99 of 2.3 s, and 1.1 s with whole durations.
- **A stall credit of the nominal capacity over √N.** The credits added up to more than the cluster has, so an overload with intermittent answers passed for a stall, and calls
  waited 9 s. A busy client beside nine quiet ones got too little, and refused calls in repeated stalls. The credit now follows the share of open requests.
  The model's p99 for the first case fell from 9.6 to 3.4 s, not to the expected 2 s. A sole client has 8.4 s there.
- **Spacing the stripe handshakes of a reconnection, and a smaller backlog for a silent party.** The return stall of 20 clients was 2.25 s without them, 2.62 s with the first and 2.65 s with both.
- **Probes that all clients make at once** would measure a slow disk's latency too. They were not built. So in the model, two clients with
  12,000/s in all refused most calls at a base latency of 1 s and a round trip of 20 ms, which one client serves. The next section has the fix.

## Slow disks

When the latency exceeds the window's duration, all clients shrink their windows, which is a common probe. A latency that keeps 85%
of its value at half the load now counts as the base latency. Answers within 1.25 times that latency renew it.

| Case | Before | After |
|---|---|---|
| real processes, 2 × 5,000/s for 36 s, replicas built to delay each submission by 1.2 s: refusals, one run | 224,771 | 40,605 |
| model, two clients, 12,000/s, 1 s: refusals in four periods of 15 s | 10, 81, 44, 67% | 10, 7, 0, 0% |
| the same at 1.5 s | 61, 85, 50, 46% | 48, 0, 0, 0% |
| the same at 2 s; the cause is unknown | 8, 67, 53, 48% | unchanged |
| four clients at 2 s | 30, 91, 96, 95% | 30, 30, 0, 0% |
| four clients at twice the capacity of 45,000/s, 1 s: goodput | 5,108/s | 36,440/s |

Keeping a probed latency until the next overload changed nothing. Renewing it whenever the client was not overloaded
left a p99 of 3.1 s after the disks had recovered. In five runs on an overloaded small cluster, one of 20 clients falsely detected 1,089 ms.
In three scaled runs none did; their p99 was 1.99, 1.62 and 1.48 s.

## Small clusters

The generators are not the cause of the high p99: their lateness had a p99 of 7 to 16 ms at 25 Mbit/s, and at most 62 ms at 40 Mbit/s.
With 4 × 5,000/s at 25 Mbit/s it was 5.4 s before the change above, and 8.4, 4.6, 9.0, 4.6 and 5.4 s after it. In the run with 9.0 s neither new
branch ran: one client never detected the overload. With 4 × 7,000/s at 40 Mbit/s it was 2.8 s. A sole client at 25 Mbit/s has 3.2 s.
The initial windows add up to √N times that of a sole client: in the model, at 7,500/s, 1, 2, 4 and 30 clients have 1.2, 1.7, 2.4 and 6.8 s.

## A submitter that keeps submissions open

In the model, a client with 12,000/s beside 32 connections with up to 5,000 open requests each had no refusal at base latencies of 130 and 300 ms.
At 500 ms it refused up to 25% in the first 15 s, and at 1 s up to 97% without recovering.
A replica now counts all connections of another submitter as one client. The same 160,000 open requests then cause no refusal in the model, at base latencies
of up to 1 s. That was not run on real processes.

## Open

On full links 0.2 to 0.6 sessions a signature are hedges. Most replace a party that only seems silent.
They probably cost part of the goodput that is missing from 90%.
