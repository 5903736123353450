# Recovery from an old or empty disk

## Problem

Two quorums of five share three parties. Two Byzantine parties and one party that forgot a vote are enough for a fork, and
restoring a backup is ordinary operations. A replica cannot see a rollback on its own disk.

## Options

| Option | Result |
|---|---|
| Trust the vote log | A restored backup votes twice. |
| After every start, abstain until the cluster has moved on | Safe, but a blackout, or one restart among five live parties, stops the service for good. |
| Abstain, but resume if the cluster is stalled and no peer shows a lost vote | Chosen. An undetected rollback that resumes counts as one of the two faults. |

The rule as first written: ask the peers for their highest certificate; with five reports and highest view h,
abstain through h + 2; rejoin on a finalization above that.

## The first rule was wrong: reports from different times

Its argument says that at most two of the five reporters are faulty. But a rolled-back party stops counting as
faulty once it has rejoined, so more than two can be faulty *one after another*.

1. Party 7 has voted up to view 41. It is wiped, and hears from nobody.
2. Party 1 is wiped. While empty, it truthfully reports to party 7 that it has no certificate. It rejoins.
3. Parties 2 to 5 do the same in turn. No more than two parties are ever faulty, and nobody lies.
4. Party 7 has five reports with h = 0 and abstains through view 2. An old finalization of view 3 would now make
   it "rejoined", and free to vote again in views 4 to 41.

Reading the argument found this, not random simulation, which does not produce five wipes in a row
around one isolated party. `TestReportsFromDifferentTimesDoNotAddUp` plays it, and against the first rule fails
with `party-7 abstains through view 2, but voted in view 41`. It was not extended to a complete fork.

| Fix | Why not, or why |
|---|---|
| Let reports expire | Makes safety depend on clocks. |
| Ignore reports of parties that have not rejoined | After a blackout nobody has, so nobody ever would. |
| Require the five reporters to have been running at one instant | Chosen. Costs one more round trip per start. |

Each report carries the reporter's own start challenge as its incarnation, and queries are numbered. A report
counts for query n only if the same incarnation was heard from before n was sent. At the moment n was sent, the
fault bound applies to all five at once, and none has lost state between then and its answer. The four reports
for resuming are counted in the same way.

## Smaller changes to the first rule

- **Rejoining needs the block stored**, not only its certificate. Otherwise successive wipes could each "finish"
  without replacing the copies of blocks that they destroyed.
- **A lost vote that a peer shows is adopted** into the vote log, so that even a forced resumption does not
  contradict it. Own votes inside any new certificate count as evidence too, at any time before rejoining.
- **Pruning waits for the query** instead of catch-up waiting for it. Pruning is what destroys evidence, so the
  two can overlap. Abstention starts at the fifth report; only resuming waits for the sixth.
- **The force record is consumed** when it is used or when the party rejoins, so a later backup does not carry it.
- **"Stalled" means no finalization**, not no new view: a Byzantine party can keep views advancing with `nullify` votes.
- **A peer that withholds its report does not get the long stall timeout.** Simulation seed 486 (of an early
  schedule generator) had one party dead and a Byzantine party that voted but never reported. The restarted party sat at four
  reports while the Byzantine party, now needed for every quorum, could have slowed the cluster to one block per four
  timeouts. With four reports it now resumes after one.

## Numbers

Simulated time to the first final envelope after a restart, at 1 / 30 / 80 ms RTT:

| Restarted | ms |
|---|---|
| one of seven | 10 / 49 / 124 |
| all seven | 187 / 390 / 647 |
| one of five live | 337 / 493 / 709 |
| all five live | 339 / 525 / 759 |

Both bounds are tight: abstaining through h + 1 fails within 4,000 random schedules, and four reports fail a
directed test.
