# Counting the mechanisms of the serving path

## Problem

Commit `6d969cb` had many separately tuned controllers, and some of its worst failures came from their interaction. Three of them, for example, read
the same queueing delay with different thresholds. The aim was to end with clearly fewer of each kind. **That aim is met for durations, barely for
congestion controllers, and missed for the other three kinds.**

| Kind | `6d969cb` | `16f60f1` | Now, `a8fad8c` |
|---|--:|--:|--:|
| named durations | 117 | 120 | 100 |
| peer penalties | 8 | 8 | 8 |
| latency estimators | 6 | 8 | 9 |
| congestion controllers above TCP | 5 | 4 | 4 |
| catch-up paths | 5 | 5 | 5 |

The [transfer service](transfer.md) replaced two clients with their penalties, and three congestion controllers, but needed about as many constants as they had. The fixes of
the SDK's window, the leader's timer, the monitor's passes and the gateway's overload each added a rule. After `16f60f1`, constants of one meaning were merged. That leaves
fewer values to tune, but almost as many timers.

## Method

All commits were counted in the same way, by a model. The serving path is `client` and, under `internal/`, `sdk`, `coordinator`, `replica`, `signer`,
`network` and `gateway`. It excludes tests, test support packages, and the clients of the gateway.

A named duration is a constant of type `time.Duration` in those packages, local and derived ones included, as `go/types` reports them. An earlier count of
`6d969cb` by a pattern on names gave 118. Neither sees a timeout that is written as a multiple of another, such as `demotionTimeouts`, or as a literal.

The other kinds were counted by reading the code, so their boundaries are a judgement. Each item is one piece of state with its own rule. The earlier
list of `6d969cb` included the log client of monitors, so all columns do.

## Named durations

"Catch-up" is `blocksync` and `storesync` before, and `transfer` and `ordering` now.

| Component | `6d969cb` | `16f60f1` | Now |
|---|--:|--:|--:|
| catch-up | 14 | 13 | 11 |
| checkpoint | 7 | 8 | 6 |
| client API and relay | 3 | 4 | 2 |
| consensus | 14 | 12 | 8 |
| coordinator | 8 | 8 | 6 |
| gateway | 7 | 10 | 9 |
| heartbeat | 3 | 3 | 2 |
| lifecycle | 5 | 5 | 3 |
| logserver | 13 | 13 | 12 |
| mempool | 4 | 5 | 4 |
| network, with the shared durations | 14 | 14 | 17 |
| SDK | 19 | 18 | 15 |
| signer | 4 | 4 | 3 |
| storage | 2 | 3 | 2 |
| **all** | **117** | **120** | **100** |

Seven constants in `network/health/durations.go` replace 26. A constant was merged only if it had the same meaning, not only a similar value.

| Shared constant | Replaces, with the old value if it differed |
|---|---|
| `ResponseTimeout`, 2 s | `handshakeTimeout`, `signTimeout`, `ownTreeTimeout`, `readinessTimeout`, `maxRoundTrip`, `resendInterval` |
| `JobTimeout`, 10 s | `submissionTimeout`, the coordinator's `jobTimeout` |
| `SchedulingMargin`, 20 ms | `graceMargin`, `hedgeMargin`, `minGrace` (10 ms), `announcementDelay` (10 ms) |
| `MinRetryDelay`, 25 ms | `minRetryDelay`, `minQuerySpacing`, `minRedialDelay` (20 ms), `repairPollInterval` (10 ms) |
| `RetryInterval`, 250 ms | `maxRedialDelay`, `epochPollInterval`, `queryInterval`, the transfer's `probeInterval`, `keyQueryInterval` (200 ms) |
| `ReportInterval`, 500 ms | the heartbeat's `sendInterval`, `idlePingInterval` |
| `FaultWindow`, 1 minute | `maxEjection`, `marginBackoffWindow`, `repeatedPenalty` |

The log API's grace period at exit was deleted. The margins of the leader's timer, the coordinator's hedges and the SDK's pings stay separate,
because they set the worst window and have three different values.

## Peer penalties

| State that treats a peer worse after a fault | `6d969cb` | Now |
|---|---|---|
| the coordinator's ejection of a signer | `network/health` | unchanged |
| the SDK's classes of parties, by their pings | `client/connections.go` | `sdk/connections.go`, with two classes |
| the mempool's rank of a peer that failed a query | `mempool/peer.go` | the same file; it no longer excludes the peer |
| a submitter's envelopes wait for acknowledgements | `mempool/acknowledgement.go` | `mempool/penalty.go`, with a second duration |
| the same, after its late envelope has cost a term | | the same file and rule |
| a forged signature in consensus | `consensus/peer.go` | unchanged |
| suspension of a store's server | `storesync/client.go` | a higher latency estimate, in `transfer/peer.go` |
| delay after a failed block sync | `blocksync/client.go` | removed |
| the log client's demotion | `logclient/failover.go` | unchanged |

In `16f60f1` a monitor also recorded each party that had timed out. It now repeats a failed request at once, and no poll waits for a request that is
already open. The submitter's second penalty came at the same time, so the count stayed.

## Latency estimators

| Estimate | `6d969cb` | Now |
|---|---|---|
| the SDK's pings | `client/connections.go` | `sdk/connections.go` |
| a signer's lag | `health.Estimator` | unchanged |
| the round trip of consensus | `consensus/peer.go` | the same file |
| its recent minimum | `mempool/core.go` | `ordering/load.go` |
| the response time of a store's server | `storesync/pacer.go`, at the server | `transfer/peer.go`, at the client |
| the kernel's round trip of a connection | `transport/conn.go` | unchanged |
| the lowest ping, for an SDK that shares the cluster | | `sdk/connections.go` |
| the latency of an idle cluster | | `sdk/window.go` |
| a party's response time to a monitor | | `logclient/poller.go` |

The transfer service also keeps one average over all its servers, which no count lists by itself. With it there are 10.

## Congestion controllers

| Controller | `6d969cb` | Now |
|---|---|---|
| the SDK's admission window | `client/admission.go` | `sdk/window.go` |
| the bytes in flight over a connection's stripes | `transport/writer.go` | unchanged |
| the window of queries by digest | `mempool/peer.go` | removed; the window is a constant |
| the rate of answers to those queries | `ordering/answer.go` | `transfer/budget.go`, for all stored data |
| the size of a store's responses | `storesync/pacer.go` | removed; it follows that rate |
| the window of ranges in a catch-up | | `ordering/catchup.go` |

Three new rules also react to load, with fixed thresholds, and are not counted. The gateway [refuses calls](gateway-retries.md) that have waited in a socket,
the coordinator compresses its packages while a link has one, and it limits the rate of its hedges. With them the count would be 7.

## Catch-up paths

| Data | `6d969cb` | Now |
|---|---|---|
| recent blocks | `consensus/backfill.go` | unchanged |
| envelopes by digest | `mempool/fetch.go` | the same file, within the transfer budget |
| finalized blocks | `blocksync`, on its own lane | headers and ranges, through `transfer` |
| a snapshot and its log | `storesync/snapshot.go` | through `transfer` |
| old messages and damaged records | `storage/backfill.go`, through `storesync` | the same file, through `transfer` |

There are still five paths, each with its own verification. They use three ways of choosing a peer in place of four, and one lane fewer.

## What could not go

**The window of ranges.** A fixed window would delete a controller. `TestFaults` on links of 12 Mbit/s, in three alternating runs on a shared host, gave:

| Open ranges | Catch-up in `limited-pause`, s | Rejoin in `limited-wiped-disk`, s |
|---|--:|--:|
| 1 to 12, by latency (kept) | 4.6, 4.3, 3.2 | 17.7, 17.4, 25.6 |
| 6 | 6.5, 5.2, 2.5 | 26.2, 20.0, 21.7 |
| 12 | 3.5, 10.7, 6.2 | 31.0, 26.2, 28.3 |

All runs passed and the ranges overlap, but each fixed window has worse medians. The variants only set the three constants of the window to one value.

**The estimators** were judged by reading, without a measurement. A replica's four look like one round trip, but measure different things:

| Estimate | Why the round trip of consensus cannot replace it |
|---|---|
| the kernel's | The transport needs it before the first message, and in the SDK too. |
| the recent minimum | The difference between the two is the signal of congestion. The kernel's omits fsyncs, and ends at a TCP proxy. |
| a store's response time | A faulty party can answer probes at once and ranges slowly, and a joining replica runs no consensus. |

A monitor could wait by the quorum's time in the same pass. It would then report a distant party as unreachable in every pass.

**One penalty type for all.** `health.Ejection` could also hold the forgery penalty and the log client's demotion. Each of those is one timestamp, so
that would delete no rule, and would add doubling to both.

## Repeated and dead code

The log client had two loops that ask all parties, and the transfer service two that poll its peers. Each has one now. `deadcode -test` finds nothing. Three functions that
only tests called were deleted.

## Checking the changes

`BenchmarkFaults/return-15s -packets -tap=false` ran before and after, alternately, on a host with a load average of 90 to 255. At 6,000/s both builds were
overloaded and failed, with stalls of 3.9 s before and 9.1 s after. At 1,500/s with 30 monitors the stalls were 4.4, 3.0 and 1.9 s before, and 4.9, 3.1 and 2.3 s after.
The bound is 3.5 s, so each build failed once. The host's load fell during these runs, and the later build ran first in each pair. They show only that
the history had no violation, and cannot tell the builds apart. On separate machines, `312e730`, which has all these changes, stalled for 1.7 s after a pause of 15 s.

## What could still go

Fetching by digest has its own ranking of peers, beside that of the transfer service. Merging them would remove a penalty, a lane and about three durations,
but would take that path out of the simulation, on which the liveness tests rest. It was not tried.
