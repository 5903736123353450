# Fault tests that can fail

## Problem

A model review of `test/faults` found that it checked safety only. A scenario passed with any receipt, even one from before its
fault; it checked only the first behaviour of a combination; and it counted attempts, such as timer ticks, not effects.

## Liveness without a latency assertion

| Option | Verdict |
|---|---|
| a p99 bound in the test | It fails on busy cores: with no fault at all, two cores gave 8.5 s. |
| a receipt within the 3 s of the fault | the same |
| postpone the repair until requests sent during the fault have receipts | Chosen. A fault that stops the service fails at the 2-minute timeout, and a slow machine only takes longer. |

Effects are awaited in the same way. Behaviours can suppress each other: a skipped leader is not asked for shares. A
combination therefore starts all at once, and if an effect is missing it enables them again one by one. Blame counts from
the onset, because signers refuse some jobs at start-up, which satisfied the first version of the check.

## What the behaviours really did

| Behaviour | Finding |
|---|---|
| `DrainPools` | It kept 64 old envelopes in flight, which at 100/s are about 100 of a pool's 4,096 nonces. One liar now consumes each nonce as it is announced: 238 pools' worth in 6 s. |
| `ProposeLate` | Inside its limit. Honest parties sent 20 Finalize votes for delayed blocks: five voters, two liars, and the two slow views after which a leader is skipped. |
| `SignLate` | Inside its limit. Of 284 delayed responses, 1 led to a hedge, and 18 to a `slow` fault. |
| `CheatAsDealer` | One proposal starts one ceremony, so only two of five defects were dealt. There are now four proposals. |
| `LieInRecovery` | In 3 s a party often falls too little behind to use block sync, so no false block was sent. The wipe now repeats until one is. |
| `ForkCheckpoint` | Each note had one cosignature. It now has both. |

## The flood

One run had shown a p99 of 2,215 ms at 100/s, at a load average of 200 on 32 cores. At a load average of 37 the same
scenario gave 240 ms. On two saturated cores the scenario without a fault gave 8.5 s, so CPU starvation suffices to explain it.

The profile still showed a defect. The first guess was signature checks or disk reads. It was the mempool's sweep, which
visited the liars' 16,384 false acknowledgements 50 times a second, under the mutex. One honest replica, 5 s of profile at
100/s, one run each, on a machine that was busier in the second:

| | Before | After | Change |
|---|---|---|---|
| sweeps | 1.01 s | 0.09 s | only entries that can need work are swept; the others once a second |
| `Prepare` | 0.10 s | 0.03 s | a peer gets 1 MiB/s of unadmitted envelopes, after a burst of 4 MiB |
| mempool size | 26 MB | 4.2 MB | the same |
| whole process | 2.88 s | 2.43 s | |
| lasting p99 | 238 ms | 244 ms | none |

An envelope over the budget is dropped, not delayed: a lagging replica uses up honest peers' budgets on expired envelopes,
and its fetch replies would queue behind them. A query for a digest that is not in the named block now costs 1 MiB of the
peer's reply budget, so 64 a second instead of 16,384; that was not visible in the profile. TLS and hashing of the flood
remain, in proportion to its bandwidth.

## Figures

12,000/s, 30 ms round trip, 6 s faults, no tap, one run each at e482b35, at a load average of 50 to 70. No violation.

| Scenario | Worst-window p99 | Lasting p99 | Longest stall |
|---|---|---|---|
| propose-late | 592 ms | 275 ms | 226 ms |
| sign-late | 275 ms | 247 ms | 175 ms |
| flood | 575 ms | 251 ms | 167 ms |
| drain-pools | 716 ms | 719 ms | 172 ms |

Draining misses the target of 400 ms while a fault lasts. The cause is not profiled; every signer generates nonces for the
liar without pause. A [limit on wasted nonces](signing-sessions.md#a-coordinator-that-wastes-signer-time) later fixed it. In `lost-quorum` the first receipt came 689 ms after the fifth party's catch-up, and no process grew by
more than 89 MiB.

## Planted defects

| Defect | Result |
|---|---|
| a replica ignores the evidence of its lost votes | `old-backup` fails; the history alone has no violation |
| a replica does not check submitter signatures | `forged-submitter` fails, at its first check: nobody counts the envelopes as unadmitted |

## Duration

All 44 scenarios take 57 s on 32 busy cores. Pinned to two cores of the same busy machine, 14 scenarios, among them the
longest, took 206 s. That extrapolates to about 10 minutes, against a goal of 6. A scenario without a fault costs 17 s of CPU
time, of which the 4 s of load can be at most 8; each start generates 200,000 nonces. Sharing a cluster between scenarios was
rejected, because one scenario's suspicions would suppress the next one's behaviour.
