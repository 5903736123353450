# Larger envelopes and jobs, and less wasted signing

## Problem

The goal was twice the goodput of `9c60989` on the same cores, and 0.6 times its CPU time at 12,000/s, for at most 20 ms more at the p99. This page has the client's part.
A profile at 12,000/s showed that half of all CPU time is paid for each block, whatever its size. Under overload, envelopes had at most 512 requests, so the leader proposed
at its limit of 100 blocks a second. The same overload compressed signing packages even on loopback, and spent up to 5.3 nonces on a signature that needs 4.

All figures are of the vector build, with payouts, and include the load generator. The generator is unchanged, because a cheaper one would raise the ratios without any gain for a user.
Under overload it takes about 8 µs for each signature, since it also builds the requests that are refused.

## Each change by itself

A prototype had each size as a setting. Three clusters ran side by side, on ten cores each of a quiet machine with only AVX2, and were offered 130,000/s in calls of 20 for 9 s. Each row adds to the one above.

| Change | Goodput in three runs, 1,000/s | µs a signature | Nonces |
|---|---|---|---|
| `9f925ca` | 22.6, 25.8, 25.3 | 407, 374, 368 | 4.6–4.8 |
| no compression | 21.5, 26.6, 26.4 | 409, 371, 359 | 4.5–4.7 |
| 2 s more slack before a hedge | 21.3, 26.1, 29.1 | 423, 363, 316 | 4.0–5.1 |
| a gap of 40 ms | 26.5, 28.4, 25.8 | 355, 332, 357 | 4.2–4.5 |
| envelopes of 1,024 | 26.8, 29.1, 27.7 | 349, 326, 345 | 4.4–4.5 |
| envelopes of 2,048 | 29.8, 32.7, 30.2 | 313, 285, 343 | 4.0–4.5 |
| jobs of 512 | 30.9, 31.7, 33.0 | 304, 306, 287 | 4.1–4.3 |
| jobs of 1,024 | 28.3, 31.5, 31.2 | 327, 296, 295 | 4.2–4.6 |
| that, with refills of 1,024 | 28.5, 30.1, 33.3 | 320, 314, 282 | 4.1–4.4 |
| that with refills of 256, and a gap of 80 ms | 31.3, 30.5, 31.6 | 291, 318, 312 | 4.3–4.8 |

The envelope's size is the one clear gain, at about 1.2 times. The effects of compression and hedges are within the noise of these runs. With AVX-512 on eight cores of a busy host, single runs gave
176 µs, 160 without compression, 157 with envelopes of 2,048, 145 with jobs of 512, 135 with jobs of 1,024 and 157 with jobs of 2,048. The signer's batch check costs 3.0 µs an item in a job of 190, and 2.1 in one of 512.
So jobs have up to 1,024 items, and refills stay at 256.

More slack did not end the waste. It came from parties that the pings had classified as silent.

## Envelopes

Every envelope version already allows 2,048 requests, so no format changed. The limit of 512 KiB stays, and with it the longest time for which an envelope occupies a link, on which early proposals and fetches depend.

A fixed size of 2,048 failed three tests of the queue model. On a cluster that signs 16,000 a second, such an envelope is 100 ms of work, and calls after an outage took 1.06 s. So an envelope may take 1/16 of the client's grant,
and at least 512 requests. A small or idle cluster gets the envelopes that it had before.

The credits had cost about 5% of the goodput under overload. A trace of the envelopes showed sizes of 20 to 500 while the grant was exhausted, since each is as large as the credits that came back within one gap. I did not isolate that as the cause.
Envelopes under the same overload now have 1,400 to 1,900 requests.

## The gap

| Rule | Result |
|---|---|
| a fixed gap of 40 ms | A pool of callers that each wait for a receipt would lose up to half of its throughput on a short network. Not built. |
| 4 ms for each envelope in flight, up to 36 ms, plus the granted gap | Six cases of the queue model missed their limits by 10 to 110 ms. |
| **4 ms for each call or envelope in flight, up to 20 ms. More only while calls keep arriving, the parties are not saturated, and their granted gap is smaller.** | Chosen. |

With the chosen rule three cases still failed, by 20 to 90 ms. Two of them had passed by only 10 and 30 ms, and all depend on the phase of pings and rounds. I changed no limit of a test. Two constants of the credits changed instead:
a round of the throughput lasts at least 160 ms in place of 250, and a commit counts as stalled after 570 ms in place of 600. Calls that are admitted together now also enter their envelopes oldest first.
I found those values by a search, and neighbouring ones fail one case or another. **The model's limits are still met narrowly.**
The shorter round also speeds up slow start: in the model, a cold start at 100,000/s has a p99 of 320 ms for 380, and of 400 for 440 with four clients.

## Jobs

A signer states its largest job in each message with commitments. A replica of `9c60989` drops that field, so it arrives only if both processes of a party are new. The SDK uses the smallest statement of all pools, and only
under block version 5. Before that, a party could go back while a large task is open. The alternative was to split such a task again, which needs a further event in the coordinator and in each of its owners.
A faulty party can state 256, which costs the cluster the gain of the larger jobs and nothing else.

## Compression

The old rule compressed above 96 KiB in a connection's queue. One envelope and one job exceed that for the microseconds until the writer runs.

| Evidence of a full link | Why not |
|---|---|
| late pings | They are also late when either side lacks CPU time. |
| TCP's congestion state | A proxy that limits the bandwidth looks like a slow reader. |
| a flag from the party | It says nothing about the client's processors, and needs a new field. |
| **the writer has sent for 8 ms without emptying the queue** | Chosen. A writer that only lacked a processor empties it at once. |

Under overload on loopback the SDK sent 1,030 to 1,060 bytes a signature before, and now sends the uncompressed 1,190.

## Hedges

I logged the cause of each hedge on eight saturated cores. My guess was that a party with a backlog keeps returning results, unlike a faulty one. That was wrong: starved parties sent nothing for 100 to 570 ms.
Under overload most hedges replaced all sessions of such a silent party at once, up to 9,000 payouts. Just below saturation, most replaced a job that had just become late.

What two faulty parties cannot imitate is that the lags of three or more scatter. [The rule](../internal/coordinator/scheduler/doc.go) uses that, and only above 24,000 requests a second, so it never delays a hedge at the promised load.
While the parties lack capacity, a silent party's sessions are replaced once they are late. A party that really pauses under overload therefore costs up to one slack more than before.

| Eight cores of a busy host, single runs | Nonces a signature |
|---|---|
| `9c60989`, 36,000/s at 30 ms | 5.29 |
| larger envelopes, 50,000 and 56,000/s | 4.41 and 4.51 |
| larger envelopes, overload | 4.18 and 4.29 |
| with the rule, overload | 3.95, without a hedge |

The count is a ratio of two samples, so it can fall below 4.

## Batches at a gateway on a shared core

With all servers on one core, batches through the gateway got half of the receipts of `9c60989`. The gateway issues permits when its run queue is short. On a shared core it ran only 50 times a second, and each time found
about 12 goroutines that the network had woken meanwhile. So few batches ran at once, their envelopes were small, and a signature cost the replicas 640 to 820 µs in place of 200 to 470.

A batch that succeeds quickly while another lacks permits now returns more permits than it took. The first column is 4,000/s in batches of 50, with the generator on another core. The second is a gateway alone on one core, offered 45,000/s in batches of 500.

| Variant | Shared core: receipts a second; p99 of accepted calls, s | Saturated gateway: p99, s |
|---|---|---|
| `9c60989` | 2,975, 2,188, 2,361; 3.3–5.3 | |
| before | 964, 1,060, 1,194; 1.3–1.4 | 1.2, 1.3, 1.5, 1.5 |
| within 1 s, 1.75 times its permits | 2,841, 1,982, 2,454; 1.7–2.1 | 2.6, 2.9 |
| within 0.7 s, 1.25 times | 1,755, 2,538, 1,640; 1.5–1.9 | 2.0, 2.0 |
| within 0.5 s, 1.75 times | 1,937, 3,353, 3,717; 0.9–2.1 | 1.7, 2.5 |
| **within 0.5 s, 1.25 times** | 2,895, 2,119, 3,135; 1.5–1.7 | 1.7, 1.8 |

The saturated gateway's goodput was 19,000 to 27,000/s with every variant, and its p99 is about 0.3 s higher than before.

## Faults and slow links

Single runs of `BenchmarkFaults` at 12,000/s alternated with `0fcef2c`, the commit before these changes, on eight cores of a busy host. All passed without a miss.

| Scenario | Worst window before, ms | After |
|---|---|---|
| `withhold-shares` | 202 | 215 |
| `sign-late` | 179 | 181 |
| `pause` | 219, 281, 267 | 298, 281, 289 |
| `send-bad-shares` | 172 | 237 |
| the same, with the faster search below | 249, 191 | 237, 187 |

The search for invalid shares took 47 to 63 µs an item, and a job now has about twice as many. It now evaluates each key once, and takes 24 to 44 µs.

On the emulated reference network, with eight cores for everything, two runs at 12,000/s had a p99 of 196 and 191 ms, against 185 and 176 ms with `9c60989`. Lost packets cause slightly more hedges of the larger jobs:
4.6 to 4.7 nonces, against 4.4 to 4.6. At 30,000/s the p50 was 247 and 265 ms, against 375 and 295. **The first second was slower**, with a p99 of 790 and 1,201 ms against 581 and 466.
The likely cause is that a grant starts at 2,048 credits, where that release started with 7,200 requests. I did not trace it, and did not repeat the runs near the links' capacity. [Separate machines](four-cores.md#a-cold-start-at-100-mbits) confirmed the slower first second.

## Retries and lookups

At 6,000/s on three cores, single runs took 316 µs for a new payout, 322 for a retry and 327 for a lookup, all of recent entries. A lookup's jobs had only 64 items, and cost the signers 76 µs against 65.
They now have 128. That change was not measured. Lookups beside payouts cost more, because each kind has its own envelopes, and so its own blocks: 653 µs against 396 at 4,000/s on loopback, with 90% lookups.

## Result

These runs include the [servers' changes](server-cpu-time.md), and alternated with `9c60989`. Unless noted, the round trip is 30 ms at 12,000/s, and goodput is measured on loopback in calls of 20.

| Idle machine with only AVX2 | `9c60989` | Now |
|---|---|---|
| goodput on ten cores, 130,000/s offered, 1,000/s | 16.0, 19.2, 18.6 | 29.8, 38.7, 37.0 |
| the same, 90,000/s offered | 16.2, 18.3, 20.5 | 31.3, 40.6, 36.3 |
| 12,000/s on 32 cores: µs; p99, ms | 707, 701, 647; 161, 147, 141 | 434, 436, 433; 161, 159, 158 |
| the same with a gap of 31 ms | | 444, 437, 465; 156, 155, 162 |
| the same on loopback | 712, 714, 565; 131, 69, 59 | 373, 404, 409; 76, 77, 86 |
| 100,000/s from idle for 4 s on 32 cores: misses | 259,380; 167,040; 146,520 | 0; 0; 0 |

| Eight cores with AVX-512, on a busy host | `9c60989` | Now |
|---|---|---|
| goodput, 110,000/s offered, 1,000/s | 52.5, 43.9, 50.4 | 67.9, 64.6, 58.7 |
| `ed25519.Verify` in those runs, µs | 43, 58, 44 | 57, 59, 57 |
| goodput with UUIDs, one run | 40.3 | 56.4 |
| 12,000/s with `GOMAXPROCS=32`: µs; p99, ms | 285, 307, 321; 144, 336, 147 | 224, 246, 235; 156, 386, 167 |

So the goal for AVX2 is met. With AVX-512 both the goodput and the CPU time miss their goals. The p99 rose by 12 ms at 30 ms, and by 8 ms on loopback, as medians.

## What remains at 12,000/s

This is one profile of 274 µs with AVX-512, at 27 blocks a second. The floors are estimates, and [the servers' page](server-cpu-time.md) has the costs for each payout.

| Work | µs | Floor | What separates them |
|---|--:|--:|---|
| the replicas' scheduler and monitor thread | 34 | 8 | Each message wakes a second thread, which finds no work. |
| the replicas' socket reads and writes | 30 | 12 | A replica sends five rounds of messages for each block. One is a keepalive, which the longer gap has made necessary. |
| fsyncs | 13 | 7 | four for each block |
| the SDK's and the generator's scheduler | 13 | 3 | Each single call has a goroutine. |
| the SDK's work for each call | 8 | 2 | a timer, a channel and a copy of the request |
| the generator | 11 | | unchanged on purpose |

Fewer keepalives would save about 10 µs. The leader timeout and the estimate of response times both rest on their interval, so it stays. A gap of 31 ms needs fewer of them and more blocks, and cost 2% more.
In the gateway, `net/http` and its system calls take about 60 of the 158 µs of a single call. A batch takes 39 µs a payout, of which 7 are HTTP and JSON. I changed neither.
