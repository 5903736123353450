# Rehearsing an evening cutoff

## Set-up

Commit df13cd4. Seven 8-core machines, 30 ms apart, each with a replica and a signer, were set up with the commands of the operator's guide. `test/rehearsal` ran
on an eighth, and `test/monitorload` with 250 monitors on each of two more. Parties 3 and 4 were behind Byzantine proxies for the whole run.

Parties 1 and 2 used an 8 GiB disk that can drop unsynced writes, so messages had 16 bytes on average. A trial of 45 s gave about 170 bytes a request, and the run
ended at 6.55 GB. Faults came in six rounds of about nine minutes, with pauses of 15 to 100 s in which the parties were healthy.

| Fault | Count |
|---|---|
| two parties lie for 30 to 40 s, with two to four behaviours at once | 17 |
| two parties lose power for 20 s | 6 |
| two parties crash for 20 s | 6 |
| two parties pause for 20 s | 5 |
| two parties are cut off for 20 s | 1 |
| one party is wiped; meanwhile another returns with an old disk (4) or lies in recovery (2) | 6 |

`fork-checkpoint`, `cheat-as-dealer` and `accuse-falsely` were not among the behaviours, and signers were not tapped, so the check of nonces covers only final nonce points.

## Result

40,080,000 requests, none missed, p50 206 ms, p99 298 ms, worst window 688 ms, worst second 965 ms, longest stall 414 ms. All 40,085 conflicts were refused.
The history checker verified all 40,039,915 receipts, 20,039 fetched ones, 143,492 served checkpoints and the whole log of each of the five honest parties, and
found no violation. I removed the network delay during its final download, after the load had ended.
`custody audit` found the log of 39,639,217 entries sound, in 99 s at 30 ms RTT beside the checker's downloads. The monitors raised no alert in
1,670,000 passes; a third of the passes reported a party as unreachable or lagging, as they should.

The median of each second's p99 was 247, 247, 249 and 254 ms in the four quarters. A replica restored its state 0.2 to 3.2 s after a start, with no clear trend up to
38 million entries, and rejoined within 4.9 s after an outage of 20 s. A wiped party fetched 207,000 to 305,000 entries a second.

## What degraded as the log grew

**The memory of a wiped replica.** It grew by about 6 MB a second of catching up, to 1,449 MiB for the last wipe, which took 176 s. The replica accepted all live
envelopes and kept them until it reached their blocks. The mempool's quota of 48 MiB a party counts encoded bytes, and parsed 16-byte requests take several
times that, so the quota would have stopped it only near 2.5 GB (calculated). No short test could show it.

A replica that is catching up now drops envelopes that it did not ask for, and fetches them with their blocks. Each attempt wiped party 4 of the same cluster
under 12,000 requests/s, without the network delay:

| Rule for "catching up" | Entries | Time | Peak RSS |
|---|---|---|---|
| none (the rehearsal, at 30 ms RTT) | 36 million | 176 s | 1,449 MiB and rising |
| 512 finalized blocks are waiting | 41 million | 128 s | 812 MiB and rising |
| a block is waiting, and block time is 60 s behind the envelope's `not_after` | 45 million | 139 s | 547 MiB, level in the second half |

The first rule failed; a heap profile still showed live envelopes. I had assumed a backlog of thousands of blocks, but consensus asks for the next
block sync only when fewer than 256 are waiting.

A healthy replica grew from 250 to 400 MiB. The likely cause is the ID index's filters and the caches, which have limits; I did not profile it.

## Changes after the rehearsal

The rehearsal ran beside the last measurements, so these came later and were checked by the fault scenarios only: the limit on wasted nonces, `signer --cores`,
the two fixes for withheld envelopes, the clean-up of repeated code, and the fix above. The full table of faults ran before that last fix; after it, all
44 scenarios ran again at 12,000/s and 30 ms RTT, two at a time with faults of 6 s, under the history checker: no violation, and a worst window of 847 ms.

## A second rehearsal, on the reference network

Commit efa2701, seven 4-core machines, two gateways with TLS, payout messages with spending limits, archiving every two minutes and 500 monitors.
The leader and its successor were paused for 15 s or killed for 10 s about 24 times. There were also a wipe, three power losses and a share refresh.
No party lied.

Of 40,080,000 requests **788,014 were missed**, so the rehearsal failed. The p50 was 210 ms. The history checker found no violation in
39,252,390 receipts, 8,989 fetched ones and 122,456 served checkpoints. The network limits were removed during its download.

| Seconds | Misses | Cause |
|---|--:|---|
| 17 to 22 | 23,091 `overloaded` | the refresh; the p99 reached 6.5 s. After the fix, a separate refresh had no miss |
| 1,364 to 1,374 | 128,969 `unavailable` | my mistake: two schedules overlapped, and three parties were down |
| 2,517 to 2,583 | 635,954 `overloaded` | not established |

The last interval began at second 2,457, while two parties were paused. The p99 was 2 to 4 s at first and 25 s a minute later, and terms changed
without an injected fault. The gateways count exactly 23,091 refusals for overload, those of the refresh, and no call above 5.12 s. So the long queue
and the refusals were probably in the load generator or on its connections, of which a gateway logged one reset. The gateways do count 14,004 calls
above 2.56 s in the whole run. Hosts took 1 to 5% of each machine's CPU time on average; I have no figure for that interval.

[The plot](plots/rehearsal.svg) shows that run's latency and misses.

## Three evenings with the transfer service

Commit 49d82e9 ran on the [reference network](reference-runs.md), with two 4-core gateways with TLS, payouts with spending limits, 500 monitors and an attempt to archive every four minutes. The generator and
the checker were separate processes on one 8-core machine beside the gateways. A block of faults took 250 s, and ran nine times:

- Parties 1 and 2 were made leaders, and lied for 30 s, with other behaviours each time.
- The leader and its successor were paused twice for 15 s, and killed for 10 s.
- A pair was paused for 15 s, and another one from 4 s after its return.
- One of `random-pairs-fast`, `disjoint-pairs` and `slow-third-party` ran for 30 s.

Between the blocks were a refresh, a wipe, power losses of a pair, and a pause of 120 s that another pair followed after 22 s.

| | Ten payouts a call | One a call, first attempt | One a call, second attempt |
|---|--:|--:|--:|
| requests | 40,080,000 | 8,303,183, then stopped | 40,080,000 |
| misses | 0 | **29,185**, all from the SDK's admission | 0 |
| violations | 0 | 0 | 0 |
| p50 and p99, ms | 204 and 974 | 237 and 2,609 | 232 and 1,249 |
| worst window, ms | 1,897; 1,929 by the checker's windows | infinite | **2,999** |
| p99 of the generator's lateness, ms | 2.5 | 221 | 109 |
| power losses | 3 | 0 | 2 |
| final comparison with the five honest parties' logs | passed | not run | not run |

The first evening's machines had a mean steal time of 1 to 5%, and up to 37% for 10 s. Its wiped party rejoined in 120 s at 15 million entries, a replica took at most 432 MiB, and
a monitor's pass had a p99 of 486 ms. I lifted the bandwidth limits for the checker's download, after the load had ended.

**The first attempt's misses** all fell into 30 s of `random-pairs-fast`. I guessed that two gateways had throttled each other, but the SDK's model did not show that. Parties 1 and 2 had stayed
behind their Byzantine proxies while they were honest. These runs replayed that seed through the SDK:

| Submitters | Idle proxies | Monitors | Worst window, ms |
|--:|---|---|--:|
| 2 | yes | yes | 76,236 misses |
| 2, with slow start on a shared cluster | yes | yes | 3,413 |
| 1 | yes | yes | 3,587 |
| 1 | yes | no | 2,969 |
| 1 | no | yes | 1,955 |
| 2 | no | yes | 1,480 |

So an idle proxy makes a party slow to return, and two clients then do worse than one. Slow start would close that gap, but failed two of the model's tests of overload, and was dropped.
The second attempt inserted the proxies only for the lies, which added two restarts of that pair to each block. The first evening had passed with them in place.

**The second attempt's slow seconds** fell into the changing pairs, the wiped party's rebuilding (up to 3.6 s) and `slow-third-party` (up to 3.4 s). The same faults stay under 2 s through the SDK and with
calls of ten. The generator's machine was 75% busy and the gateways 65 and 68%, which leaves little to drain a backlog with. I did not establish how much of the delay is the gateways' and how much the generator's.

## Two evenings with the admission stage

Both sent one payout a call, with the faults above and the proxies only during the lies. The machines differed from those above. Each gateway shared eight cores with a generator of its own, and the checker
and the monitors had another machine. So these runs do not show what the new code gains by itself.

The first, of commit 559ec1e, was stopped after 800 s and 9,615,494 requests. **One gateway had shed 126 calls**, in seconds 205 and 206, and its worst window was 1,540 ms. The other had 1,213 ms and no miss. The first one's host
withheld 27% of its CPU time in those ten seconds. A stream that had waited for 0.5 s was dropped, although its refusal was sent only at 1 s. It now [waits that long](gateway-retries.md#a-burst-waits-for-1-s).

The second had that change in its gateways, and ran to its end, with three power losses. **It failed too: 789 of 40,080,000 calls were shed, and the worst window was 3,425 ms.**

| | Gateway 1 | Gateway 2 |
|---|--:|--:|
| misses | 0 | 789, in seconds 1,143 and 1,144 |
| p50 and p99, ms | 185 and 688 | 181 and 701 |
| seconds with a p99 above 2 s | none | 1,139 to 1,145 |
| p99 of the worst other second, ms | 1,879 | 1,602 |
| steal time: mean, and the highest of any 10 s | 6% and 30% | 3% and 47%, in seconds 1,137 to 1,147 |

No fault was injected in those seven seconds, and the other gateway was normal. So the likely cause is the host of gateway 2. Each generator used only its own gateway and never retried, so nothing moved its calls to the other.

The history checker found no violation in 40,039,109 receipts and the five honest parties' whole logs. I lifted the network limits for its download, after the load. The wiped party rejoined in 94 s, and a replica took at most 398 MiB.
The monitors' passes had a p99 of 465 ms. They reported the two liars' forked checkpoints, and named no other party as forked. Two fixes of a stopping replica, 06a41fa and 3ac3e75, came after this evening began.

## A compressed evening

The question is whether 40 million single calls keep a worst window under 2 s, without a miss, while pairs of parties fail about every 40 s. [One machine](bugs/evening-single-calls.md) cannot hold that load for so long, and a power loss needs a machine of its own.

`e06b77db` ran for 1,002 s at 40,000 single calls a second. **It failed: four of twelve gateways refused 102,027 of 40,088,016 calls.** No answer was wrong in 39,946,004 verified receipts, and all seven parties ended with the same root.

| | The reference evening | This one |
|---|---|---|
| load | 12,000/s for 56 minutes | 40,000/s for 17 minutes |
| payouts | clear, on 2,000 keys | private, on a million derived keys, through `/v1/payouts` |
| gateways with TLS, each on eight cores with its generator | 2 | 12 |
| parties | 4 cores, 100 Mbit/s, an MTU of 1,500 | 8 cores, 1 Gbit/s, an MTU of 60,000 |
| liars | two leaders | one party, behind its proxy throughout, which never led while it lied |
| refresh and archiving | yes | no |
| checks | the history checker | `custody bench` verifies each receipt, retry and conflict; 500 monitors raised no alert |

A fault began every 40 s, 24 in all:

| Fault | Count |
|---|--:|
| the leader and its successor pause for 15 s | 6 |
| they are killed for 10 s | 6 |
| they pause for 15 s, and another pair from 4 s after their return | 3 |
| random pairs pause for 0.3 to 1 s, 0.12 s apart, for 25 s | 3 |
| party 4 lies for 25 s, and the leader pauses for 15 s | 3 |
| parties 1 and 2 lose power for 10 s; only party 1's disk dropped unsynced writes | 2 |
| party 1 loses its disk | 1 |

| Gateways | Highest steal time of any 5 s, % | Misses | Worst window, ms |
|--:|---|--:|---|
| 4 | 49 to 58 | 0 | 1,098; 1,213; 1,262; 1,718 |
| 4 | 57 to 68 | 0 | **2,999; 5,031; 7,343; 9,606** |
| 4 | 66 to 89 | **16,949 to 39,321** | |

The p50 was 172 to 228 ms. Every refusal came from a gateway's own admission, while its host withheld about half of its CPU time or more, and none from the cluster. The generators on those machines sent 1% of their calls 2 to 35 s late.
In 60% of all gateways' windows the host withheld under 30%, and the worst of those had 1,524 ms. Under 35% it was 1,994 ms, and under 40% 3,623 ms. A gateway and its generator needed 2.2 to 2.8 of the eight cores.

So with CPU time to spare the windows stayed under 2 s, but twelve gateways met a starved host far more often than two had. The [bug](bugs/evening-single-calls.md) stayed open.

## Two evenings with the new limiter

Seven parties and twelve gateways had the machines and links of [the envelope gap](envelope-gap.md#method), with block version 5. Each gateway shared its machine with a `custody bench` that sent private payouts over HTTP/1.1, and verified every receipt.
From second 30, another pair of parties failed for 15 s of every 40 s, in turn by a pause and by a kill. No party lied or lost power, and no monitor or history checker ran. So these faults were milder than those of the earlier evenings.

| | First | Second |
|---|--:|--:|
| build | the commit "Let late results raise a party's lag, so that an overload causes fewer hedges" | `bd6f88f0` |
| calls, and their duration | 36,740,000 in 1,000 s | 40,296,000 in 730 s |
| misses and wrong answers | 0 | 0 |
| p50 of a gateway, ms | 144 to 183 | 149 to 159 |
| p99, ms | 237 to 386 | 275 to 307 |
| worst window, ms | 946 to 1,024 | 581 to 616 |
| the highest mean steal time of a gateway, % | 52 | 27 |

The first had only eleven gateways, because one machine started its gateway after its load generator. In both, all seven parties ended with the same root. The gateway whose host withheld 52% was 27% busy, and refused nothing.

## The reference faults with the new flow control

The two evenings above had only pauses and kills. The question for separate machines: does the new flow control keep the promises on the reference network under the faults of the earlier evenings,
with a liar, changing pairs, real power losses and the history checker? A power loss needs a machine of its own.

`f9892943` ran for 1,120 s at 12,000 single calls a second, through two gateways with TLS, on 2,000 keys and with block version 6. The parties had four cores, 100 Mbit/s, an RTT of 30 ms, 0.1% loss and an MTU of 9,000. There were 500 monitors, but no refresh, wipe or archive.
Party 4 stayed behind its proxy. Each of five blocks of 220 s had these faults:

- The leader and its successor paused for 15 s, and were later killed for 10 s.
- A pair paused for 15 s, and another from 4 s after its return.
- Random pairs paused for 0.3 to 1 s, 0.12 s apart, for 24 s.
- Party 4 lied for 25 s, with three other behaviours each time, and the leader paused for 15 s.
- Two parties lost power for about 10 s, and dropped their unsynced writes. In the last block all seven did, for 5 s.

**The history checker found no violation** in 13,425,455 receipts and the six honest parties' whole logs. **The latency promise was missed.** The p50 was 313 ms and the p99 2.3 s.

| Seconds | Fault | Highest p99 of a second | Refused |
|---|---|--:|--:|
| 349 to 370 | random pairs | 3.0 s | 1,115, by the gateways' own admission |
| 689 to 696 | the leader and its successor paused | 3.8 s | 0 |
| 788 to 804, and 1,009 to 1,017 | random pairs | 2.9 and 2.6 s | 0 |
| 1,079 to 1,099 | all parties lost power, which no promise covers | 7.2 s | 0 |

In the first row, four parties' hosts withheld 43 to 64% of their CPU time, and a gateway's 52%. Our sampler of the steal time ended with each power loss, so the other rows have no such figure for most parties, and their cause is not established.

To look for a regression, `de5420b3` and `518018eb` then alternated on the same machines, with only the random pairs and one SDK client. The parties' mean steal times were 0 to 46%. No call was missed.

| | de5420b3 | 518018eb |
|---|---|---|
| p50, ms | 435, 265, 265 | 629, 257, 292 |
| worst window, ms | 1,177, 974, 709 | 1,465, 955, 909 |

So the new code is no better here, and was slower in two of three pairs. A first attempt sent HTTP/1.1 calls to a gateway on the generator's machine. That generator sent up to 7.7 s late in five of six runs, with either build, so those runs show nothing.
