# Counting the mechanisms of the serving path

## Problem

Commit `6d969cb` had many separately tuned controllers, and some of its worst failures came from their interaction. Three of them, for example, read
the same queueing delay with different thresholds. The aim was to end with clearly fewer of each kind. **Durations, penalties and congestion controllers are
fewer, by a tenth to a quarter. The aim is missed for latency estimators and catch-up paths.**

| Kind | `6d969cb` | `16f60f1` | `a8fad8c` | Now, `fd07cfd` |
|---|--:|--:|--:|--:|
| named durations | 117 | 120 | 100 | 106 |
| peer penalties | 8 | 8 | 8 | 6 |
| latency estimators | 6 | 8 | 9 | 8 |
| congestion controllers above TCP | 5 | 4 | 4 | 4 |
| catch-up paths | 5 | 5 | 5 | 5 |

The [transfer service](transfer.md) replaced two clients with their penalties, and three congestion controllers, but needed about as many constants as they had. The fixes of
the SDK's window, the leader's timer, the monitor's passes and the gateway's overload each added a rule. After `16f60f1`, constants of one meaning were merged. That left
fewer values to tune, but almost as many timers. After `a8fad8c`, two penalties, two estimators and a controller were deleted, and the gateway's admission stage added a controller and six durations.

## Method

All commits were counted in the same way, by a model. The serving path is `client` and, under `internal/`, `sdk`, `coordinator`, `replica`, `signer`,
`network` and `gateway`. It excludes tests, test support packages, and the clients of the gateway.

A named duration is a constant of type `time.Duration` in those packages, local and derived ones included, as `go/types` reports them. An earlier count of
`6d969cb` by a pattern on names gave 118. Neither sees a timeout that is written as a multiple of another, such as `rangeGracePeriods`, or as a literal.
The two instants named `never` are not counted.

The other kinds were counted by reading the code, so their boundaries are a judgement. Each item is one piece of state with its own rule. The earlier
list of `6d969cb` included the log client of monitors, so all columns do.

## Named durations

"Catch-up" is `blocksync` and `storesync` before, and `transfer` and `ordering` now.

| Component | `6d969cb` | `16f60f1` | `a8fad8c` | Now |
|---|--:|--:|--:|--:|
| catch-up | 14 | 13 | 11 | 9 |
| checkpoint | 7 | 8 | 6 | 6 |
| client API and relay | 3 | 4 | 2 | 2 |
| consensus | 14 | 12 | 8 | 8 |
| coordinator | 8 | 8 | 6 | 6 |
| gateway | 7 | 10 | 9 | 15 |
| heartbeat | 3 | 3 | 2 | 2 |
| lifecycle | 5 | 5 | 3 | 3 |
| logserver | 13 | 13 | 12 | 12 |
| mempool | 4 | 5 | 4 | 4 |
| network, with the shared durations | 14 | 14 | 17 | 18 |
| SDK | 19 | 18 | 15 | 16 |
| signer | 4 | 4 | 3 | 3 |
| storage | 2 | 3 | 2 | 2 |
| **all** | **117** | **120** | **100** | **106** |

The SDK's count has not really risen. This count finds 16 in `97c0637` too, which has the constants of `a8fad8c`, so that total should be 101. The two oldest columns were not recounted.

Seven constants in `network/health/durations.go` replace 27. A constant was merged only if it had the same meaning, not only a similar value.

| Shared constant | Replaces, with the old value if it differed |
|---|---|
| `ResponseTimeout`, 2 s | `handshakeTimeout`, `signTimeout`, `ownTreeTimeout`, `readinessTimeout`, `maxRoundTrip`, `resendInterval` |
| `JobTimeout`, 10 s | `submissionTimeout`, the coordinator's `jobTimeout` |
| `SchedulingMargin`, 20 ms | `graceMargin`, `hedgeMargin`, `minGrace` (10 ms), `announcementDelay` (10 ms) |
| `MinRetryDelay`, 25 ms | `minRetryDelay`, `minQuerySpacing`, `minRedialDelay` (20 ms), `repairPollInterval` (10 ms), `headerRetryDelay` (50 ms) |
| `RetryInterval`, 250 ms | `maxRedialDelay`, `epochPollInterval`, `queryInterval`, the transfer's `probeInterval`, `keyQueryInterval` (200 ms) |
| `ReportInterval`, 500 ms | the heartbeat's `sendInterval`, `idlePingInterval` |
| `FaultWindow`, 1 minute | `maxEjection`, `marginBackoffWindow`, `repeatedPenalty` |

The log API's grace period at exit was deleted. The margins of the leader's timer, the coordinator's hedges and the SDK's pings stay separate,
because they set the worst window and have three different values.

## Peer penalties

| State that treats a peer worse after a fault | `6d969cb` | Now |
|---|---|---|
| the coordinator's ejection of a signer | `network/health` | unchanged |
| the SDK's classes of parties, by their pings | `client/connections.go` | removed; it only detects silence, without memory, as consensus does |
| the mempool's rank of a peer that failed a query | `mempool/peer.go` | the same file; it has no timer, and excludes no peer |
| a submitter's envelopes wait for acknowledgements | `mempool/acknowledgement.go` | `mempool/penalty.go`, with one trigger and three durations |
| a forged signature in consensus | `consensus/peer.go` | unchanged |
| suspension of a store's server | `storesync/client.go` | a higher latency estimate, in `transfer/peer.go` |
| delay after a failed block sync | `blocksync/client.go` | removed |
| the log client's demotion | `logclient/failover.go` | unchanged |

`16f60f1` also had a monitor's record of each party that had timed out, and `a8fad8c` a second penalty for submitters. With the SDK's detection of silence the count would be 7.

## Latency estimators

| Estimate | `6d969cb` | Now |
|---|---|---|
| the SDK's pings | `client/connections.go` | `sdk/connections.go` |
| a signer's lag | `health.Estimator` | unchanged |
| the round trip of consensus | `consensus/peer.go` | the same file |
| its recent minimum | `mempool/core.go` | `ordering/load.go` |
| the response time of a store's server | `storesync/pacer.go`, at the server | `transfer/peer.go`, at the client |
| the kernel's round trip of a connection | `transport/conn.go` | unchanged |
| the lowest ping, for an SDK that shares the cluster | | added and removed again |
| the latency of an idle cluster | | `sdk/window.go` |
| a party's response time to a monitor | | `logclient/poller.go` |

In `a8fad8c` the transfer service also kept one average over all its servers, which that count omits. It is deleted.

## Congestion controllers

| Controller | `6d969cb` | Now |
|---|---|---|
| the SDK's admission window | `client/admission.go` | `sdk/window.go` |
| the bytes in flight over a connection's stripes | `transport/writer.go` | `transport/flight.go`; it now also reacts to heavy loss |
| the window of queries by digest | `mempool/peer.go` | removed; the window is a constant |
| the rate of answers to those queries | `ordering/answer.go` | `transfer/budget.go`, for all stored data |
| the size of a store's responses | `storesync/pacer.go` | removed; it follows that rate |
| the window of ranges in a catch-up | | added and removed again |
| the gateway's [permits for new calls](../internal/gateway/admission/doc.go) | | `gateway/admission` |

Two new rules also react to load, with fixed thresholds, and are not counted. The coordinator compresses its packages while a link has a queue, and it limits the rate of its hedges.
With them the count would be 6.

## Catch-up paths

| Data | `6d969cb` | Now |
|---|---|---|
| recent blocks | `consensus/backfill.go` | unchanged |
| envelopes by digest | `mempool/fetch.go` | the same file, within the transfer budget |
| finalized blocks | `blocksync`, on its own lane | headers and ranges, through `transfer` |
| a snapshot and its log | `storesync/snapshot.go` | through `transfer` |
| old messages and damaged records | `storage/backfill.go`, through `storesync` | the same file, through `transfer` |

There are still five paths, each with its own verification. They use three ways of choosing a peer in place of four, and one lane fewer.

## What went after `a8fad8c`

All runs of processes had 4 cores of a host with a load average of 45 to 80. The `limited` scenarios of `TestFaults` have links of 12 Mbit/s, and three or four builds ran them at the same time.

**The window of ranges, and the transfer service's average.** An earlier trial had kept the window. Its rejoins took 17.7, 17.4 and 25.6 s, against 26.2, 20.0 and 21.7 s
with 6 open ranges, and 31.0, 26.2 and 28.3 s with 12. Its catch-ups took 4.6, 4.3 and 3.2 s, against 6.5, 5.2 and 2.5 s, and 3.5, 10.7 and 6.2 s. More runs show no gain over 8.

| Open ranges | A hedge follows | Catch-up in `limited-pause`, s | Rejoin in `limited-wiped-disk`, s |
|---|---|--:|--:|
| 1 to 12, by latency | the average | 2.7 to 7.3 (11 runs) | 30, 41, 37 |
| 8 | the average | 3.0 to 5.3 (15) | 19, 33, 31, 26, 27, 31, 32 |
| 12 | the average | 2.7 to 4.7 (8) | |
| 12 | the peers' estimates | 2.5 to 4.3 (11) | 37, 51, 46 |
| **8** | **the peers' estimates** | 3.2 to 4.5 (4) | 18, 28, 22, 25 |

Those runs used the third-highest estimate. A review found that two trickling peers and a returning one can raise it, so the code has the third-lowest, with which they were not repeated.
At 100 Mbit/s and 3,000/s, `return-60s` stalled for 2.66 s with the window and 2.79 s without, probably limited by the CPU. Eight ranges cannot fill that link at a round trip of 80 ms, and neither could 12.

**The submitter's second penalty.** One penalty followed a fetch, and the other an envelope that was late at three parties beside a suspicion. Each missed cases of the other.
Now one trigger, a late copy that delays the fifth acknowledgement, sets one deadline. An acknowledgement has one flag in place of two.

| Simulated attack | Two penalties | One |
|---|--:|--:|
| Two parties are down, and the submitter omits a third: terms ended in 6 attempts | 6 | at most 2 |
| The voters' copies are 70 ms late: another submitter's p99, which is 97 ms without | 151 ms | 102 ms |
| They are 55 ms late, which neither rule penalizes | 136 ms | 136 ms |

The three durations stay. One of an hour for every repetition would hit an honest submitter on a lossy link. The hour is still easier to reach than before: two changes of the paused pair can each
bring a late copy and a suspicion, and the submitter then pays one network delay. The first version passed its test only by the seed. When the omitted party led next, its proposal counted as its acknowledgement and hid the flag.

**The mempool's two timers for a failed peer.** One lowered its rank for 96 timeouts, and one paused fetches for its acknowledgements. Neither stopped a peer that answers just inside the timeout.
A failed peer now owes one envelope, and is asked last and for one at a time until it supplies one. That is still a penalty.

Single runs with emulated packets, at 3,000/s on links of 25 Mbit/s, compare `97c0637` with these deletions and the first version of the next section:

| Schedule | Before | After |
|---|--:|--:|
| `return-15s`, worst stall | 3.50 s | 2.57 s |
| `random-pairs-fast`, worst window | 1.63 s | 1.22 s |
| `disjoint-pairs`, worst window | 27% missed | 1.37 s |

All 60 scenarios of `TestFaults` passed with that code. Latencies on that host were too noisy to compare. In this table the later builds also have the other changes since `97c0637`.

| Scenario | `97c0637`, ms | Later builds, ms |
|---|--:|--:|
| `alternate` at 2,000/s; at 200/s | 1,034, 623; 481, 767, 490 | 1,313, 823; 431, 558, 1,120 |
| `propose-to-three` at 2,000/s | 936, 390 | 847, 453 |
| `one-percent-loss` at 1,000/s | 307, 439 | 823, 353 |
| stall of `return-1s`; of `restart-1s`, which failed in both | 281; 1,541 | 771; 1,928 |
| `late-in-every-role` at 200/s, failed because the late leader was replaced | 386, 310, 339 | 531, 402 |
| the same, passed | | 1,098, 730 |

The last row was not traced. A margin that the host's load had raised would explain it.

## Two tests that had been loosened

`871e96f` had changed the limits of two mempool tests together with the product. Both have those of `6d969cb` again.

**4,096 blocks by digest in 5 s, not 15.** Queries covered only 512 KiB, even if no range carried the rest. They now cover the lookahead unless a range is open.
My first condition was the position of the last range. Two of 25 runs of `limited-pause` then took 18 and 24 s, probably because queries overtook a slow range and the next ranges repeated them. None of 49 did afterwards.

**No query while direct copies lag by 300 ms, not 40.** A party waits while the copies keep completing finalized blocks, for at most 7 grace periods at any size. Ranges wait too.
A faulty submitter can produce the same lag, so the wait must end when a checkpoint needs the party. The table gives another submitter's simulated p99 at 30 ms.

| The party waits | Slow stream to one party, and two withhold cosignatures | Slow streams to two pairs |
|---|--:|--:|
| for one grace period (`97c0637`) | 140 to 159 ms | about 120 ms |
| while five peers vote, which was a wrong guess | 127 to 442 ms | 447 ms |
| **while five peers have cosigned a larger tree** | 127 to 139 ms | 124 to 168 ms |

A party cannot verify those cosignatures yet. So a faulty submitter and two parties that send false ones still reach 443 ms, as [the review](review-admission-and-restart.md) measured.

## What could not go

| Mechanism | Trial | Result |
|---|---|---|
| the mempool's rank of peers | no rank, so the holders rotate | Two mute holders got 83 queries, where the test allows 8. A catch-up reached height 175 of 400. |
| the penalty for a forged signature | none | One peer's flood caused 9,998 verifications in place of 1. Closing the connection would bound them only by the rate of reconnections. |
| backfill in consensus | no requests | `TestLiveness` failed at its third seed. Header sync reads stores, which have no notarized block. |
| the log client's demotion | none | Reading 10 bundles beside two silent parties took 5.0 s in place of 1.0 s. |

The others were judged by reading, without a measurement. A snapshot's log, old messages and repairs already share one request, and differ in what proves a record. Six of the log server's 12 durations are
prices of CPU time, three are the timeouts of an HTTP server, and none is a controller's. A replica's four estimators look like one round trip, but measure different things:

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

## Checking the merged constants

`BenchmarkFaults/return-15s -packets -tap=false` ran before and after, alternately, on a host with a load average of 90 to 255. At 6,000/s both builds were
overloaded and failed, with stalls of 3.9 s before and 9.1 s after. At 1,500/s with 30 monitors the stalls were 4.4, 3.0 and 1.9 s before, and 4.9, 3.1 and 2.3 s after.
The bound is 3.5 s, so each build failed once. The host's load fell during these runs, and the later build ran first in each pair. They show only that
the history had no violation, and cannot tell the builds apart. On separate machines, `312e730`, which has all these changes, stalled for 1.7 s after a pause of 15 s.

## What could still go

Fetching by digest has its own ranking of peers, beside that of the transfer service. Merging them would remove a penalty, a lane and its timeouts,
but would take that path out of the simulation, on which the liveness tests rest. It was not tried.
