# Counting the mechanisms of the serving path

## Problem

Commit `6d969cb` had many separately tuned controllers, and some of its worst failures came from their interaction. Three of them, for example, read
the same queueing delay with different thresholds. The aim was to end with clearly fewer of each kind. **That aim was missed.**

| Kind | `6d969cb` | `16f60f1` |
|---|--:|--:|
| named durations | 117 | 120 |
| peer penalties | 8 | 8 |
| latency estimators | 6 | 8 |
| congestion controllers above TCP | 5 | 4 |
| catch-up paths | 5 | 5 |

The [transfer service](transfer.md) replaced two clients with their penalties, and three congestion controllers, but needed about as many constants as they had. The fixes of
the SDK's window, the leader's timer, the monitor's passes and the gateway's overload each added a rule.

## Method

Both commits were counted in the same way, by a model. The serving path is `client` and, under `internal/`, `sdk`, `coordinator`, `replica`, `signer`,
`network` and `gateway`. It excludes tests, test support packages, and the clients of the gateway.

A named duration is a constant of type `time.Duration` in those packages, local and derived ones included, as `go/types` reports them. An earlier count of
`6d969cb` by a pattern on names gave 118. Neither sees a timeout that is written as a multiple of another, such as `demotionTimeouts`, or as a literal.

The other kinds were counted by reading the code, so their boundaries are a judgement. Each item is one piece of state with its own rule. The earlier
list of `6d969cb` included the log client of monitors, so both columns do.

## Named durations

"Catch-up" is `blocksync` and `storesync` before, and `transfer` and `ordering` now. A renamed constant is in both of the last two columns.
The three `answer` constants of consensus only changed their unit to bytes, so that mechanism remains.

| Component | `6d969cb` | Now | Removed | Added |
|---|--:|--:|---|---|
| catch-up | 14 | 13 | `failureDelay`, `hedgeDelay`, `maxPause`, `maxPeerWait`, `maxRoundTrip`, `maxSuspension`, `maxTimeout`, `minSuspension`, `minTimeout`, `peerPollInterval`, `requestTimeout`, `slowResponseTime`, `targetDelay` | `budgetBurst`, `congestionDelay`, `defaultLatency`, `fetchTimeout`, `headerRetryDelay`, `hedgeMargin`, `latencyHalfLife`, `maxLatency`, `maxRangeQueueing`, `maxSample`, `maxSilence`, `probeInterval` |
| checkpoint | 7 | 8 | `sessionInterval` | `cycle`, `slotDuration` |
| client API and relay | 3 | 4 | `callTimeout` | `ownTreeTimeout`, `submissionTimeout` |
| consensus | 14 | 12 | `answerBurst`, `answerCost`, `answerCostPerByte`, `fetchRetryGrace`, `marginBackoffDecay`, `queryTimeout` | `keepaliveInterval`, `marginBackoffWindow`, `maxReturnTime`, `minAbsence` |
| coordinator | 8 | 8 | | |
| gateway | 7 | 10 | | `maxBacklogAge`, `maxDeferral`, `refusalDelay` |
| heartbeat | 3 | 3 | | |
| lifecycle | 5 | 5 | | |
| logserver | 13 | 13 | | |
| mempool | 4 | 5 | | `repeatedPenalty` |
| network | 14 | 14 | | |
| SDK | 19 | 18 | `capacityMemory`, `gapPerChunk`, `maxWait`, `measurementPeriod`, `overloadWait`, `quorumGracePeriod`, `windowDuration` | `gapPerCall`, `maxWindowDuration`, `messageSearchTimeout`, `minWindowDuration`, `overloadMemory`, `signingAllowance` |
| signer | 4 | 4 | | |
| storage | 2 | 3 | | `snapshotScrubInterval` |
| **all** | **117** | **120** | | |

## Peer penalties

| State that treats a peer worse after a fault | `6d969cb` | Now |
|---|---|---|
| the coordinator's ejection of a signer | `network/health` | unchanged |
| the SDK's classes of parties, by their pings | `client/connections.go` | `sdk/connections.go`, with two classes |
| the mempool's rank of a peer that failed a query | `mempool/peer.go` | the same file; it no longer excludes the peer |
| a submitter's envelopes wait for acknowledgements | `mempool/acknowledgement.go` | `mempool/payloads.go`, with a second duration |
| a forged signature in consensus | `consensus/peer.go` | unchanged |
| suspension of a store's server | `storesync/client.go` | a higher latency estimate, in `transfer/peer.go` |
| delay after a failed block sync | `blocksync/client.go` | removed |
| the log client's demotion | `logclient/failover.go` | unchanged |
| a monitor does not wait for a party that timed out | | `logclient/poller.go` |

In the servers and the SDK alone, the count fell from 7 to 6.

## Latency estimators

| Estimate | `6d969cb` | Now |
|---|---|---|
| the SDK's pings | `client/connections.go` | `sdk/connections.go` |
| a signer's lag | `health.Estimator` | unchanged |
| the round trip of consensus | `consensus/peer.go` | the same file |
| its recent minimum | `mempool/core.go` | `ordering/load.go` |
| the response time of a store's server | `storesync/pacer.go`, at the server | `transfer/peer.go`, at the client |
| the kernel's round trip of a connection | `transport/conn.go` | unchanged |
| the latency of an idle cluster | | `sdk/window.go` |
| a party's response time to a monitor | | `logclient/poller.go` |

## Congestion controllers

| Controller | `6d969cb` | Now |
|---|---|---|
| the SDK's admission window | `client/admission.go` | `sdk/window.go` |
| the bytes in flight over a connection's stripes | `transport/writer.go` | unchanged |
| the window of queries by digest | `mempool/peer.go` | removed; the window is a constant |
| the rate of answers to those queries | `ordering/answer.go` | `transfer/budget.go`, for all stored data |
| the size of a store's responses | `storesync/pacer.go` | removed; it follows that rate |
| the window of ranges in a catch-up | | `ordering/catchup.go` |

Three new rules also react to load, with fixed thresholds, and are not counted. The gateway [defers calls](gateway-retries.md) while a socket has a backlog,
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

## What could still go

Fetching by digest has its own ranking of peers, beside that of the transfer service. Merging them would remove a penalty, a lane and about three durations,
but would take that path out of the simulation, on which the liveness tests rest. It was not tried.
