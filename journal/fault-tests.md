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

## At 12,000/s

**Before any tuning** the service needed about 20 of the machine's 32 cores, and other jobs used the rest (load average 140 to 260). No answer was wrong
in the 13 runs, but 9 missed the latency promise with `overloaded` refusals, so the table waited for faster arithmetic. Until then safety
rested on all scenarios at 100/s with the history checker, and on seven separate machines.

**Separate machines, before tuning.** 200 s at 30 ms RTT, with every receipt verified, 1% retries, 0.1% conflicts and an audit afterwards. The figure is the
worst p99 of any single second.

| Fault | Worst second | Note |
|---|---|---|
| one power loss and one crash | 547 ms | |
| two parties cut off | 604 ms | |
| two parties cut off one way | 569 ms | |
| one disk really full, and one party wiped and restored from its secrets | 360 ms | the replica stopped with `no space left on device`; the other fetched 2.1 million entries in 12 s |
| all seven lose power | refusals for 5 s | nothing lost |

**Separate machines, at 86d63aa**, 100 s under the history checker: a second signer for each party joined and was killed twice (worst second 304 ms),
two parties heard nothing for 12 s (775 ms), and all seven lost power twice, the second time with only five coming back at first. Requests
were answered again about 2.5 s after each restart. No violation in 1,196,845 receipts.

**A failed must.** In the first run of the table at 80 ms RTT, `withhold-envelopes` had a worst-window p99 of 2,159 ms and a stall of 1,166 ms.
Three delays were in series: each of the two leaders held its view for the advance timeout of 440 ms, because their blocks were `Pending`; the SDK does
not hedge while the whole cluster is slow; and the hedge after the stall took the whole path of 550 ms, since nobody else had the envelope.

| Fix | Effect |
|---|---|
| Reject a block 100 ms after its proposal if an envelope lacks three acknowledgements, which an honest leader's always has | The stall fell to 433 ms, that of a healthy start. `propose-junk` went from 1,634 to 891 ms. |
| The SDK has an overdue envelope ordered, not signed, by two more parties during a stall | `stall-in-every-role`, which the first fix does not touch, went from 1,465 and 1,540 ms to 1,394 ms. |

Together they gave 1,326 ms for `withhold-envelopes`; they were not run separately on it. The first alone would not do, because a leader can wait
until just before its timeout and then propose a withheld envelope. The table was then run again from the start. Its first 25 rows had otherwise passed, with
worst windows from 564 to 1,634 ms.

## Port to the stable leader and the SDK as coordinator

A fixed pair of parties tests nothing when one leader keeps its term. Crash and link faults now read the leader from `/status`. Byzantine
proxies stay at parties 1 and 2, and the test pauses the other leaders in turn until party 1 leads.

| Before | Now | Difference |
|---|---|---|
| `none`, `kill`, `pause`, their `-separate` forms, three partitions, `slow-links`, `rolling-restart`, `old-backup`, `wiped-disk`, `corrupt-disk`, `failed-write`, `lost-quorum`, `kill-all` | the same | They hit the leader. "Skipped as leader" became "another party leads", since there is no skip list. |
| `equivocate`, `censor`, `propose-junk`, `propose-false-time`, `never-propose`, `forged-submitter`, `equivocate-and-rollback` | the same | The proxy re-parents the blocks in the pipeline. New effects: honest votes for a censored block, both false times, and an honest successor. |
| `propose-late` | the same | The delay follows the new timer. Finalize votes for late blocks are now required in the test too. |
| `withhold-envelopes` | the same | A party can no longer withhold a client's envelope. It proposes an authentic one of its own, which both faulty parties acknowledge and nobody gets. A vote for that block now fails the test. |
| `send-bad-shares`, `send-small-order-commitments`, `withhold-shares` | the same | They act on the client lane and the signing lane. The load's SDK must name both parties. |
| `sign-late` | the same | There is no `slow` fault any more. The benchmark requires instead that most delayed shares are not hedged. |
| `replay-commitments`, `drain-pools` | the same | Parties coordinate only checkpoints, so a faulty submitter joins them for payouts. A second share on a nonce fails the test even without the tap. Seven drained pools are required, not one. |
| `request-unlogged` | the same, and `send-unlogged-packages` | Jobs no longer name indexes, so no coordinator can ask for a ceremony entry or one beyond the checkpoint; only the gate's unit tests cover those. Forged checkpoints and altered messages remain. |
| `send-to-leader-only` | the same, and `submit-to-leader-only` | A party offers authentic envelopes to an honest leader alone; a submitter sends them only there. |
| `forge-receipts`, `refuse-and-log`, `never-answer` | the same | They forge outcomes, keys and the evidence beside valid shares; send matching false outcomes; ignore envelopes and jobs, for which the SDK must now blame them. |
| `fork-checkpoint`, `flood`, `cheat-in-ceremony`, `stall-in-every-role`, `late-in-every-role` | the same | |
| `alternate` | the same | Only its first attack meets a faulty leader, because a deposed leader does not return. `pause-follows-leader` repeats the loss of the leader. |
| `lie-in-every-role`, `lie-in-recovery` | `forge-in-every-role`, `forge-recovery-data` | renamed |
| | `pause-changing-pair`, `pause-follows-leader`, `starve-parties`, `suspect-leader`, `brief-partition`, `gateway-killed`, `gateway-reaches-five`, `unequal-distances`, `limited-pause`, `limited-wiped-disk` | new |

Every scenario now also requires that all honest parties publish a fresh entry while the load still runs, and the benchmark fails on any miss.

One check was wrong at first: `send-unlogged-packages` waited for the signers' refusal counter, which does not count aborted jobs. It now
waits for the refusal that a relay sends after the outcome, when the signer already holds the job.

### Defects found

| Scenario | Defect |
|---|---|
| the first four that ran | The SDK panicked when its extra hedges emptied a nonce pool. |
| `wiped-disk`, `old-backup` | A recovering party served an old checkpoint. |
| `starve-parties` | Signers fell back to a later checkpoint, and the SDK blamed four honest parties for invalid shares. |

### Duration

On a 2-core virtual machine a scenario on its own cluster took 17 s of both cores, 5 s of it set-up. With a block for each request, 100/s alone
saturates them, and the time goes to system calls for small messages. Two clusters at once were slower than one after the other.
Scenarios now share clusters, which had been rejected because of remembered suspicions: consensus no longer keeps any, and each scenario has a new SDK.
A profile for fewer than four cores sent batches of 10, held a fault for at least 1 s instead of 3 s, and gave each process one thread. It was [removed as too weak](review-fault-tests.md).
With that profile the suite took 278 s and 611 s of CPU time on a busy 32-core machine, not pinned. Two real cores therefore need at least
5 minutes, against a goal of 4. All four planted defects of `TestProductMutations` are still found.

### Figures

12,000/s, faults of 8 s, no tap, one run each on a 32-core AMD EPYC virtual machine. Worst-window p99 in ms. In the last two columns both
clusters ran at once and used about 20 cores, which inflates them: compare `stall-in-every-role`.

| Scenario | 30 ms RTT, alone | 30 ms, shared | 80 ms, shared |
|---|--:|--:|--:|
| `none` | 176 | **2,695 misses** | **21,169 misses** |
| `pause` | | 350 | 667 |
| `pause-changing-pair` | 955 | 1,213 | 1,262 |
| `pause-follows-leader` | | 1,076 | 1,353 |
| `partition-inbound`, `slow-links` | 427, 244 | | |
| `never-propose`, `propose-late` | 439, 196 | | |
| `stall-in-every-role` | 431 | 767 | 1,353 |
| `late-in-every-role` | | 767 | 1,353 |
| `starve-parties` | | 610 | 1,055 |
| `equivocate` | | 610 | 737 |
| `flood`, `drain-pools`, `send-unlogged-packages` | 223, 191, 304 | | |
| `gateway-reaches-five`, `submit-to-leader-only` | 204, 133 | | |
| `limited-pause`, 100 Mbit/s | | 292 | 661 |
| `limited-wiped-disk`, 100 Mbit/s | | 313 | 661 |

The two failed runs of `none` were the first on a new machine, whose processors waited 38 s for their host. The SDK refused requests as `overloaded` in
the first four seconds. The cold machine is the likely cause, but that is not proven. No other run had a miss, and none had a violation.
The targets at 30 ms are missed by two silent leaders in a row (400 ms) and by the changing pair (600 ms); neither was tuned.

At 2,000/s with the tap, 108 of 112 runs at 30 and 80 ms passed, on a machine with a load average of 95 to 250. No run had a violation. The first run of each of the four
concurrent processes (`none` and `pause`) had a p99 of 2.2 to 3.6 s, from its first second on.
