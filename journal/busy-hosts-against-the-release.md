# Busy hosts, against the release

## Problem

Beside `de5420b3`, `b5715085` [looked worse in two ways](release-figures.md#against-the-fifth-version). The scenario `kill` had misses on a busy host, where the release had none. And it answered 5 to 23% less in an overload.

- **The misses are no new kind of failure.** With six busy loops, both versions refuse about as many calls, all as `overloaded`. A smaller difference is not ruled out.
- **The overload's cost is real, and hedges cause it.** A repair lowered it, but was not kept, because it could not be shown to be harmless on starved hosts.

## Method

All runs had ten cores of a shared virtual machine with AVX-512, the emulated reference network and the vector build. Other tests ran on the same cores at times, and a whole test suite did during series C and D.
The steal time was at most 7%. So only neighbouring runs can be compared, and the rates are rough. No run had a wrong answer. Busy loops take CPU time evenly, whereas a host stops a core, so they are only a model of it.

## A killed pair on a starved host

The command was `go test ./test/faults -run - -bench 'Faults/^kill$' -benchtime 1x -packets -tap=false`. The rows are in the order of the runs. The CPU time includes the start and the audit.
In series D two clusters ran at once, each at 8,000/s, so that both met the same other load. "Repair" is the SDK that is described [below](#a-repair-that-was-not-kept).

| Series | Version | Requests | Misses | Longest stall, ms | Rejoin, ms | CPU time, s |
|---|---|--:|--:|--:|--:|--:|
| A: no loop | `b5715085` | 268,469 | 0 | 219 | 2,205 | 213 |
| | `de5420b3`, on busier cores | 357,421 | 33,723 | 314 | 5,376 | 240 |
| B: six loops | `b5715085` | 372,496 | 47,004 | 497 | 4,708 | 218 |
| | `de5420b3` | 374,135 | 66,634 | 266 | 5,147 | 204 |
| | `b5715085` | 382,001 | 62,092 | 531 | 4,750 | 216 |
| | `de5420b3` | 369,187 | 50,210 | 390 | 4,710 | 213 |
| | `b5715085` | 385,901 | 76,625 | 815 | 4,891 | 220 |
| | `de5420b3` | 366,002 | 63,163 | 462 | 5,271 | 210 |
| C: three loops | repair | 375,264 | **146,240** | 742 | 3,878 | 183 |
| | `b5715085` | 381,736 | 74,191 | 607 | 4,662 | 219 |
| | `de5420b3` | 353,196 | 33,945 | 529 | 4,324 | 216 |
| | repair | 397,142 | **161,945** | 631 | 6,028 | 177 |
| D, first pair | `b5715085` | 277,696 | 75,665 | 521 | 5,307 | 170 |
| | repair | 267,917 | 79,050 | 488 | 5,111 | 157 |
| D, second pair | `b5715085` | 266,639 | 76,578 | 586 | 6,141 | 158 |
| | repair | 262,153 | 67,028 | 525 | 5,572 | 162 |
| D, third pair | `b5715085` | 244,418 | 79,329 | 875 | 4,057 | 148 |
| | `de5420b3` | 254,029 | 58,341 | 451 | 5,375 | 160 |
| E: four loops | `b5715085` | 342,740 | 35,282 | 295 | 3,945 | 219 |
| | repair | 356,253 | 24,192 | 246 | 4,108 | 232 |
| | `b5715085` | 340,011 | 23,875 | 450 | 4,310 | 225 |
| | repair | 365,060 | 33,975 | 335 | 4,871 | 237 |

Every miss was a refusal as `overloaded`. In the release's run of series A, they began when the pair restarted, 15 s into the load. A rejoin of about 4 s or more came with the misses in both versions, so it is no sign of a slower catch-up.

In series B, `b5715085` refused 16.3% and the release 16.2%. In the two comparisons of series C and D it refused more: 19 against 10%, and 32 against 23%. Its longest stall was longer in all five comparisons of series B to D. That was not traced.

## An overload

The command was `packetcluster` with `custody bench --payouts --rate 45000 --batch 20 --duration 15s`. Hedges and CPU time are for each signature. A first run of the release never started, with the later `packetcluster`, so each version's parties then had their own.

| SDK | Parties | Answers/s | Their p99, ms | Hedges | CPU time, µs |
|---|---|--:|--:|--:|--:|
| `b5715085` | `b5715085` | 32,608 | 1,634 | 0.20 | 213 |
| first attempt | `b5715085` | 28,645 | 2,225 | 0.28 | 223 |
| `de5420b3` | `de5420b3` | 30,471 | 1,249 | 0.03 | 197 |
| `de5420b3` | `b5715085` | 36,730 | 1,436 | 0.03 | 196 |
| first attempt, traced | `b5715085` | 32,375 | 1,602 | 0.18 | 212 |
| repair | `b5715085` | 35,997 | 1,651 | 0.07 | 201 |
| `b5715085` | `b5715085` | 26,265 | 1,770 | 0.22 | 221 |
| `de5420b3` | `de5420b3` | 22,706 | 1,165 | 0.01 | 223 |
| repair | `b5715085` | 27,998 | 1,651 | 0.03 | 203 |
| `b5715085` | `b5715085` | 24,246 | 2,583 | 0.15 | 227 |
| `de5420b3` | `de5420b3` | 14,777 | 1,684 | 0.00 | 245 |
| repair | `b5715085` | 18,699 | 1,480 | 0.03 | 235 |
| `b5715085` | `b5715085` | 21,815 | 1,651 | 0.25 | 242 |
| `de5420b3` | `de5420b3` | 28,981 | 1,408 | 0.00 | 206 |

The later SDK signs 15 to 25% of the payouts twice, and the release's at most 3%. With the release's SDK, the later parties need no more CPU time than the release's.

I first blamed the [budget of the hedges](stalling-signer.md#hedges), which replaced the release's rule of no hedges while calls wait. The first attempt suspended that budget in such a backlog, and gained nothing.
Its trace showed that 87% of the hedged payouts came from a rule beyond the budget. A party counts as failed once its oldest job is older than two slacks and 250 ms, and all its sessions are then replaced at once, however young.
In an overload the slack is about 210 ms, and a party that is only busy reaches that age now and then.

## A repair that was not kept

The commit "Limit the hedges while calls wait for capacity" also suspends that rule in a backlog, so that a session is replaced only when it is overdue itself. The next commit removes it.

In three alternating pairs it lowered the hedges from 0.15–0.25 to 0.03–0.07, the CPU time by 3 to 11%, and the p99 by 0.1 to 0.9 s. It answered more in two pairs and less in the third.

But its two runs of series C had twice the misses of the run of `b5715085` between them. The other tests on those cores are the likely cause: the first run missed before the fault, and series D and E show no difference. That is not proven.
The backlog had also been removed as a signal because it [stopped the hedges beside a stalling signer](stalling-signer.md), and that case was not run again with 400 clients.
Before it is restored, repeat series B and the overload on a quiet machine, and run that case.
