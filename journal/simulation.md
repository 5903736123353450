# Deterministic simulation of consensus and recovery

## Problem

The recovery rule existed only as an argument on paper, and a fork needs a coincidence that process-level
fault tests almost never produce: two Byzantine parties, a forgotten vote and two lagging parties, in one view.

## Design

The simulation runs the production core under a model of the replica: a vote log with torn writes, a block
store that lags or leads it, block sync, and inputs that batch up during an fsync. Two things differ from
production. A checksum replaces Ed25519, and three limits are scaled (probe interval, compaction threshold,
block window), so that pruning, sync and back-pressure happen within ten views.

A schedule is 2 to 10 random faults, then a healed network with as few as five parties running. Schedules are
short on purpose (11 views and 12 process starts on average): the interesting states follow a start.

**The checker does not wait for a fork.** It asserts the steps of the safety argument: an abstention covers every
earlier vote; no vote leaves without a durable certificate; no party votes twice; no conflicting certificates
could be assembled if the Byzantine parties signed everything. So a defect shows without the rest of an attack.

Some schedules go beyond the fault bound, with two Byzantine parties *and* a rollback. They must stay safe
unless the rolled-back party resumes without abstaining; then the schedule ends and is counted apart. Progress
is not asserted while three parties are faulty.

## One million schedules

Commit e1241e4, 12 threads of a shared 32-core AMD EPYC, 977 s, about 7.5 ms of CPU a schedule. **No violation.**

```sh
GOMAXPROCS=12 nice go test ./internal/consensus -run 'TestSimulation$' -v -timeout 0 -schedules 1000000
```

| Count | |
|---|---|
| views / finalized blocks | 11,072,978 / 6,916,917 |
| process starts | 12,490,620 |
| rollbacks and wipes | 947,704 |
| starts found stale / rejoins after a rollback | 692,695 / 362,364 |
| votes by a party that resumed from an undetected rollback | 447,935 |
| of those, contradicting a lost vote (allowed: the party counts as faulty) | 4,369 |
| block syncs | 116,742 |
| schedules ended beyond the fault bound | 12,730 |

## What it found

- **A party went stale after a plain crash** (seed 21,732 of the first attempt at the million). The host model
  stored a finalized block while the vote log's fsync was pending. The block's certificate held the party's own
  `finalize` vote, the crash lost that vote from the log, and at the next start it was proof of a rollback. The
  contract between core and host had ordered only *messages* after the fsync. It now orders blocks too. The
  replica already did so.
- **A Byzantine party that withholds its report could set the pace**; see [recovery](recovery.md).
- **A query storm.** The first profile was dominated by parsing reports: two restarting parties triggered each
  other's queries every 10 ms. A query now triggers one only if its challenge is new.

It did not find the worst defect, reports from different times adding up, nor the ranking of suspects that
could shield a faulty leader, nor unbounded blocks in memory behind a stuck store. Reading found those.

## Planted bugs

`mutation_test.go` applies each through `go test -overlay`. Random schedules find 23 of 27:

| Schedules to a failure | Bugs |
|---|---|
| under 100 | 20, such as `finalize` after `nullify`, a skipped view without its nullification, an unpersisted vote or block, a stale party resuming |
| 632 | a replayed own vote is not counted |
| 2,292 | ancestors omit blocks that the host has not taken yet |
| 3,954 (366 before a change to the host model) | abstention through h + 1 |

Three survived 15,000 schedules and have directed tests instead: rejoining on four reports, an unchecked
challenge, and pruning at an uncertified block. The fourth, reports adding up over time, has only ever been run
against its directed test. So the million says little about those four, or about defects as rare.

One planted bug made a block its own parent. The walk down the chain then allocated without end and took all
125 GB of the machine. The walk now panics unless heights fall by one. Run mutations under `ulimit -v`.

## Not covered

Real signatures (the directed tests use them), the real mempool, storage and transport, envelope durability,
clocks that jump, the operator's override (one directed test), and parties that turn Byzantine during a schedule.
