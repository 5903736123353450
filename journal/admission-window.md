# One base latency, and overload on slow links

This window was [later replaced by credits](credits.md).

## Problem

On links of 25 Mbit/s the accepted requests of an overload had a p99 of 3 to 9 s. Two clients at a base latency of 2 s refused half of their calls.
The window had three sources for its base latency: a probe, the lowest ping and a floor detector.

I expected the controller to be the whole cause. Half of it was in the transport.

## The controller

A round ends with the first answer to a call that was admitted in it, so one stall delays one round. After two late rounds an estimate is wrong. If the
latency stayed within 15% while the load changed by a factor of 1.7, it is the base latency, and otherwise the capacity. A step of the latency changes the
load by itself, so this needs no probe. The clients share the assumed 12,000/s. Before, their first windows added up to √N times that.

Timing cannot tell a quorum that keeps changing from an intermittent overload. The pings can: if three parties were silent or not ready within 2 s, the quorum
depends on one that has just returned, and two faulty parties alone cannot cause that. Such time counts as a stall, and its rounds do not count.
On a full link honest parties also seem silent now and then. The first version then forgot the queue's excess, which delayed the detection of an overload.

| Model, with the limits of the earlier tests | Before | Now |
|---|---|---|
| four clients overload an intermittent cluster: p99 | 3.4 s | under 2 s |
| 1, 2, 4 and 30 clients overload 7,500/s: p99 | 1.2, 1.7, 2.4 and 6.8 s | under 2 s |
| two clients after a step to 2 s: refusals | about half | none after 15 s |

| Tried | Result |
|---|---|
| A base latency that decays under overload, until answers are late. | The model's goodput at 0.7 to 2 s was 76 to 84%, because the window shrinks slowly before the latency is measured again. |
| **While answers are late, a long window holds less than one base latency.** All clients see the same answers, so they empty the queue together. | At least 90%. |
| Raising the base latency in one step. | Two rounds of 1,767 and 1,424 ms passed for a base latency on real processes, and the p99 was 8.5 s. The first step now ends near 0.6 s. |
| Comparing only the load of all clients. | A client that is bound by its own CPU has a constant latency while the others' load changes. Four clients on one generator machine had a p99 of 3.2 s, with a rise in mid-run that fits this. Only the model confirmed it. |
| The throughput between a call's admission and its answer. | A fast call that was answered together with a backlog doubled the window: p99 2.9 s. The interval is now at least the previous latency. |
| An equal share of the assumed capacity for every client with an open request. | One quiet client halved the busy one's share. In the model, a stall at the start of a load then caused refusals. |
| What the other clients leave, and at least an equal share. | Clients that start together seem quiet to one another, and each takes a whole window. So this rule now only judges a stall, and the window has the equal share. No run below has that combination. |

## Slow links

These are single runs of 10 s on six cores of a shared host, with emulated packets at 25 Mbit/s and 20,000 to 26,000 payouts a second. A warm client had been
connected for 3 s. Runs of one build differed by up to a third. **With four clients the cores were 85 to 95% busy, the emulator's included.**

| Build | Clients | One client: accepted p99, ms; goodput | Four: highest p99, ms; goodput |
|---|---|---|---|
| `97c0637` | cold | 2,882; 5,203/s | 5,394; 6,718/s |
| the new window, without pacing | warm | 1,842 and 2,159; 5,101 and 4,675/s | 2,055 and 2,458; 6,793 and 6,778/s |
| with pacing | warm | 1,509 and 1,555; 6,318 and 6,436/s | 1,994 and 2,661; 7,457 and 7,239/s |
| pacing, and all packages compressed | warm | 1,555; 5,855/s | 2,715; 7,509/s |
| pacing, and always 4 segments a stripe | warm | 1,408 and 1,394; 8,481 and 10,326/s | 3,923 and 6,078; 4,637 and 6,341/s |
| pacing, and envelopes before jobs | warm | 2,055; 4,875/s | 2,338; 6,020/s |
| both of the last two | warm | 1,667; 12,975/s | 1,974; 6,634/s |
| the allowance halves at each overflow, down to 1 segment | warm | 1,480; 9,318/s | 2,609; 7,713/s |
| the same | cold | 1,339; 7,348/s | 3,059; 6,872/s |
| down to 2 | warm | 1,339; 10,486/s | 1,842; 8,543/s |
| down to 4 | warm | 1,262; 10,171/s | 1,480; 7,568/s |
| **4 segments for 10 s after an overflow**, and a window of what the others leave | cold | 1,339; 11,714/s | **3,696**; 7,814/s |
| the same at 60,000/s | cold | 1,586; 10,443/s | **4,082**; 7,769/s |
| the same at 40 Mbit/s and 32,000/s | cold | 1,120; 13,543/s | **4,082**; 9,885/s |
| the same at 40 Mbit/s and 80,000/s | cold | 1,509; 11,200/s | **5,557**; 8,002/s |

The 32 stripes of a connection could always have 16 segments each in flight. That is 740 KB, where the link and its queue hold 250 KB. The links were half idle
and still dropped packets. An envelope reached each party at another time, so the parties fetched it from one another and replaced
the leader seven times in one run. A constant allowance of 4 would slow the burst of a file, so it applies only after an overflow. Neither a file nor 1% loss
at 12,000/s made a client's connection congested at 100 Mbit/s.

**Several clients that start cold into an overload still miss 2 s.** In the warm runs the slow calls were almost all those of the first two windows. A new client also fetches 2,000 keys
and its nonces from every party at that moment. A smaller first window would delay calls at a high base latency. Fetching the keys from fewer parties was not tried.

## Other runs

These are single runs on the same cores.

| Case | Result |
|---|---|
| eight calls of 15,000 payouts at 100 Mbit/s | 635 to 1,055 ms before, with a median of 756 ms; 723 to 1,098 ms after, with 806 ms, in a build with tracing. The difference was not examined. |
| 8,000/s at 400 ms RTT, by one and by two clients | no miss; p99 1,380 and 1,394 ms |
| loopback, bound by CPU, 50,000/s in single calls, by one and by four clients | accepted p99 1,787 and 1,262 ms, lateness included; about 17,000/s |
| the same by one client in calls of 20 | 1,154 ms; 24,874/s |

## Faults

The SDK's class of slow parties was deleted: the coordinator already prefers the least loaded parties. Single runs, with the worst window in ms:

| Scenario | Rate | `97c0637` | Now |
|---|---|---|---|
| `withhold-shares`; `sign-late` | 5,000/s | 252; 183 | 196; 166 |
| `late-in-every-role`; `alternate` | 5,000/s | 215; 386 | 228; 364 |
| `return-4s`; `random-pairs-fast`, before that deletion | 8,000/s | 737; 865 | 648; 730 |
| `return-15s`; `random-pairs` | 7,000/s | | 1,735; 1,177 |

None had a miss. At 12,000/s the six cores were overloaded: `random-pairs` had 111,770 misses before, and 135,335 and 142,685 after. `return-15s` had 38,474 and
`random-pairs-fast` 211,216, with no run of the old build. The trace of such a run showed the quiet client's share, and growth that almost became an overload during a recovery.

## The backlog of an outage

`6d969cb` required every answer from 1 s after an outage of 8 s to take at most 1 s. That holds only if the calls of the outage are refused before their deadline,
and they now wait. The test therefore requires that of every call from the outage's very end. It also requires that no call of the outage is refused
early or answered more than 1 s after its longest wait, that the whole capacity is used, and that no backlog remains.
