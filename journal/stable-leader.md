# A stable, pipelined leader

## Problem

With a new leader for each block, an envelope waited up to two delays for the next proposal, and each faulty party cost
time in every rotation. Probation, omission checks and skip ranks limited that cost, but they remembered faults: when the
paused pair kept changing, the cluster skipped parties that had come back.

## Options

| Option | Verdict |
|---|---|
| Simplex with terms, and a `nullify` for each slot (after Shoup's "Sing a Song of Simplex") | The plan. A new term needs a nullification in the old one and in each skipped one, so certificates need backfill, and skipping needs lists that are sent ahead and cleared. Rejected on paper. |
| One timeout vote that carries the sender's highest notarization, with the maximum as the next parent (as in Jolteon) | My first design, on paper. It is safe with honest disks, but votes with different contents combine, so a timeout vote never expires. A wiped party may have lost one for any of the next terms, and could not vote until those had passed. With a stable leader they never do. |
| **One `nullify(p, B, t)` that covers all views from block B to term t** | Chosen. Only equal votes combine, so a finalization above p kills the vote, whatever t is. The certificate names the next parent, so nothing else is needed to start a term, and a skip is just a larger t. |

Equal votes can fail to meet: a faulty leader can hold back up to 16 notarizations and show them one at a time. So a
party votes for every certified block from its last `finalize` up, not only for its highest.

The views of the release became term 0. Blocks, `notarize` and `finalize` keep their encoding, and a new cluster starts
by leaving term 0 too, so the upgrade has almost no code of its own.

## Decisions

**Suspicion is a field of the probe.** A signed timeout would save one delay in each change of leader. But a party that
wakes from a pause would cast one, and if it is one of the only five running, nothing finalizes until all time out.

**Silence replaces skip lists.** Parties probe faster from half the timeout on, so at the timeout they know whether
the successor runs. A leader that was replaced needs no list either: its next turn is six terms away.

**The margin backs off only for leaders that were running.** If every change raised it, a paused pair that follows the
leader would raise it to its limit. Deriving it from observed block latency was rejected: a leader controls that
figure, and could raise it step by step.

**Certificates are no longer broadcast.** That halves the messages of a block, from 24 a party to 12. A finalization is
pushed only to peers that did not vote for it, which is what defeats a leader that starves two parties.

**A recovering peer gets empty blocks at the normal pace**, not a burst of 2W + 1. Under load that costs nothing, and a
faulty peer that queries for ever gains no more than a busy client would.

## Results

Simulated p99 from sending an envelope to holding all its shares, in virtual time, with the production consensus, mempool
and coordinator cores, a 1 ms fsync and no CPU cost. The leader and its successor are faulty, and also withhold their
signatures. The onset is the first 10 s (`go test ./internal/replica/ordering/consensus -run Latency -v`).

| Fault | 30 ms RTT: onset / afterwards | 80 ms RTT: onset / afterwards |
|---|---|---|
| only withholds signatures | 146 / 98 ms | 416 / 257 ms |
| paused | 208 / 99 ms | 558 / 259 ms |
| never proposes, or censors | 360 / 98 ms | 834 / 258 ms |
| just inside the timeout | 228 / 162 ms | 514 / 356 ms |
| starves two honest parties | 200 / 114 ms | 454 / 299 ms |
| a random pair is paused every 0.3 to 1 s | 327 / 337 ms | 740 / 627 ms |
| the paused pair follows the leader | 354 / 364 ms | 776 / 794 ms |

Without faults, and after 5 s to settle, the term rose by at most two in 15 s: with 1% loss, fsyncs of 20 or 150 ms, round
trips of 2 to 80 ms, and hosts that are descheduled half of the time.

Real processes, `BenchmarkFaults` at 4,000/s and 30 ms RTT. These are single runs on a shared 32-core machine with a load
average of 20 to 50, so they are noisy. Nothing here was measured at 12,000/s or at 80 ms.

| Scenario | Worst-window p99 / while the fault lasts |
|---|---|
| `none` | 134 / 127 ms |
| `pause` | 228 / 155 ms |
| `never-propose` | 390 / 152 ms |
| `starve-parties` | 152 / 151 ms |
| `propose-late` | 526 / 204 ms; it overran its timeout, and the term rose by three |
| `pause-changing-pair`, `pause-follows-leader` | 798 / about 800 ms, before the last fix below |

## What went wrong

| Defect | Found by | Effect, and after the fix |
|---|---|---|
| The first timeout, 2 RTT + 60 ms, was too long on slow links. | simulation | Two silent proposers cost 882 ms at 80 ms RTT; 830 ms with 1.5 RTT + 75 ms. |
| A branch longer than twice the block window was left to block sync, although no store had it. | seed 52644 of an early version | A halt. The release has the same rule. |
| After one missing block, a starved party dropped all pushed blocks and fetched one in each round trip. | a fault test | Simulated: 2,887 ms, then 192 ms. |
| A party that woke counted the term changes that it had missed, so every margin reached its limit. | `pause-follows-leader`, which **failed** with 2,075 ms at a load average of 190 | Simulated: 428 ms, then 354 ms. |
| The coordinator's estimates took in the results that had queued during a pause. | simulation | Worst of ten seeds at 80 ms RTT: 1.60 s, then 1.09 s. |
| A replica that woke dropped the envelopes of calls that were already released, and had to fetch them. | a trace: finalization paused for 213 ms at most, receipts for 702 ms | Longest stall in alternating runs at a load average of 200: 722, 934 and 741 ms, then 242, 234 and 453 ms. The simulation does not model calls, so it missed this. |

Of [the review's](review-consensus.md) findings, the three reproduced ones, the lost nullification and the unbudgeted resend are fixed.
Two remain. A faulty peer can keep an idle leader proposing, which costs no more than a faulty leader can cause anyway. Two
faulty parties and a faulty submitter can have an honest leader replaced; allowing a leader more time for an envelope that it has
not acknowledged would give every faulty leader another round trip.

## Cost

The block interval trades CPU for latency. At 4,000/s, intervals of 10, 15 and 20 ms gave 2,284, 1,895 and 1,635 µs of CPU for a
signature in one round, 1,743, 1,727 and 1,622 µs in another, and 1,595, 1,554 and 1,492 µs in a third, at load averages of 130 to 240. That is too noisy to
choose by. I kept 10 ms because the healthy p99 is only just at its target with it.

An idle replica used 2.1% of a core, against a target of 1%. It was 2.7% while probes had their own timer, though on a busier machine. A profile shows mostly
wake-ups and socket calls. Consensus now causes one block a second and nothing else; status heartbeats, keepalives and refreshed
cosignatures have their own timers.

## Schedules and planted bugs

Seeds 1 to 1,000,000 ran on the three cores of commit c284417, in 43 minutes on 10 to 13 threads of the shared machine. They reached
11.5 million blocks, 4.4 million terms, 797,000 rollbacks or wipes, 401,000 rejoins after one, 200,000 starts from version 1 vote logs, and
142,000 `finalize` votes after a `nullify` had stopped being live. 12,500 schedules ended early, because a third faulty party resumed.

Four seeds failed: 324652, 459570, 494316 and 590581. The defect was in the checker. It read a crashed party's compacted vote log in file
order, and so saw its vote for a child, inside a certificate, before its vote for the parent. The trace of the first seed shows this. With
the checker of commit f84ea2f all four pass, as do the seeds that their batches had not reached. The seeds that had passed were not run
again, and nobody else has reviewed that change. No other seed failed.

All 43 planted bugs are found: 31 by random schedules, and 12 by directed tests. At first, 6,000 schedules missed an abstention of W slots in place of 2W,
because the checker looked only at the moment of rejoining. It now checks the bound itself, and a directed test shows that a lost vote can be exactly 2W above the reports.

## A leader that was replaced in every term

A second run of the million schedules, after the shorter margin and the epochs, failed for seeds 167692, 484512 and 603718: blocks were
finalized, but a stale party never rejoined, because no term lasted beyond its first pipeline. I first blamed the shorter margin. The trace showed
no timeout at all. With a small block window, the first finalization of a term also delivers the blocks that the term inherited, so the leader is
behind its store for 5 ms and says that it does not vote. Its peers replaced it at once, which left blocks for the next term to inherit. Such a leader
is now suspected only while a finalization is due. The three seeds are a test.
