# Relayed proposals, and the claim of one slow disk

## Problem

A faulty leader could [use the timeouts that slow disks need](bugs/selective-proposals-beside-slow-disks.md). It let three honest parties accept its block and kept the other two from voting, whose suspicion is too little to end a term.
The first run of that case on real processes took 3,846 ms, with three disks at 200 ms and 500 payouts/s.

A wider simulation showed that one or two slow disks were as bad. The faulty parties state fast disks, cast no vote and ask for later terms, so seven to ten terms ended, most of them under honest leaders.

## Options

| Option | Verdict |
|---|---|
| Let two suspicions end a term while disks are slow. | A leader would omit one party instead of two. Not built. |
| Relay unsigned proposals, and vote on three equal copies. | A leader sends the others another block, and nobody can tell that from two lying voters. Not built. |
| Vote only after a reliable broadcast of the proposal. | It needs no signature, but two more rounds of messages before each vote. Not built. |
| Sign the early proposal only while disks are slow. | A party that sees fast disks would vote for an unsigned variant, and there would be no proof. Not built. |
| Replace the timeouts of the certificates by one long one. | Each attack that the argument misses would get that time. I found two while writing it: a block that is nearly too old, and a second nullification. Not built. |
| **Sign every early proposal from version 6 on, relay on slow disks, and keep those timeouts.** | Chosen. [The design](../docs/design/consensus.md#faulty-leaders-on-slow-disks) has the argument. |

## What each change gains

Each cell is the worst simulated p99 in ms of 13 attacks and two seeds, with fsyncs of 200 ms and a round trip of 30 ms. Each row includes those above it. These runs used an earlier form of the test below.

| Change | One or two slow disks | Three or five | Three or five, leaders that omit voters or equivocate |
|---|--:|--:|--:|
| the relay, and the proof of two proposals | 4,174 | 3,675 | 1,803 |
| the timeouts follow one party's claim, and a full pipeline excuses no late censor | 2,618 | 2,336 | 1,803 |
| the leader's block interval follows the claim too | 2,049 | 2,337 | 1,902 |
| a censor's block counts from the envelope's readiness, not from the start of the term | 1,931 | 2,120 | 1,902 |

Without the third row an honest leader filled its pipeline, and the voters saw room before it did.

## Result in the simulation

Each cell is the worst p99 in ms of four seeds, before and after, with fsyncs of 200 ms. The two leaders cast no vote, and ask for a later term whenever an honest party leads. In one seed they claim slow disks, and in the others fast ones.

| The leaders | One slow disk | Two | Three | Seven |
|---|--:|--:|--:|--:|
| propose as usual | 2,432; 1,296 | 2,709; 1,466 | 1,234; 1,233 | 1,249; 1,249 |
| propose to three | 3,127; 1,382 | 3,489; 1,462 | 3,541; 1,256 | 3,566; 1,249 |
| send two parties another block | 3,129; 1,374 | 3,467; 1,526 | 3,545; 1,787 | 3,567; 1,789 |
| stop after 100 ms | 2,333; 1,409 | 3,056; 1,846 | 1,664; 1,656 | 1,663; 1,575 |
| propose nothing | 2,528; 1,540 | 2,814; 1,656 | 1,929; 1,929 | 1,975; 1,976 |
| censor | 2,485; 1,382 | 3,296; 1,797 | 2,063; **2,064** | 2,064; **2,065** |
| fill the pipeline and censor | 3,131; 1,765 | 3,502; 1,967 | 3,713; **2,170** | 3,783; **2,169** |
| the worst of all twelve attacks at 150 ms | 2,430; 1,302 | 2,788; 1,449 | 2,900; 1,572 | 2,888; 1,619 |
| the same at 175 ms, only after | 1,481 | 1,667 | 1,725 | 1,821 |

No run of the new code ended more than two terms. One run of an intermediate version had 2,208 ms with two slow disks, under a leader that filled its pipeline without censoring.

## Real processes

`BenchmarkFaults` ran the old and the new replicas alternately, at 500 payouts/s, with a round trip of 30 ms, fsyncs of 200 ms and four cores. Each cell has three worst windows in ms. No run had a miss or a violation. Neither build had the budget for hedges.

| Scenario | Before | Term changes | After | Term changes |
|---|--:|--:|--:|--:|
| `propose-to-three-beside-three-slow-disks` | 3,884; 3,733; 3,733 | 2 | 1,667; 1,165; 1,287 | 0 |
| `propose-to-three-beside-two-slow-disks` | 2,096; 2,138; 2,159 | 11 to 12 | 814; 775; 783 | 0 |
| `censor-beside-five-slow-disks` | 2,014; 1,994; 1,994 | 2 | **2,055; 2,181**; 1,879 | 2 |

All tests of `test/faults` passed once with that build, and the rolling upgrade from de5420b3 with a later one. The simulation passed 3,500 schedules, 2,100 liveness schedules and 2,100 of those with slow disks, over two builds.

## What stands in the way

Two leaders that propose nothing are each suspected after 95 ms, and still cost 1.98 s. Six fsyncs lie in series, and each waits for up to half or all of a running one. Empty blocks keep the vote logs busy, which adds up to half an fsync to each term change.
Only a `nullify` vote that needs no fsync would remove that, and it would change the proof of recovery.

## What failed

- **Deferring the record of a nullification** until the term's first vote, so that this vote finds no running fsync. With five slow disks, the figure of leaders that propose nothing fell from 1,951 to 1,862 ms, and that of censors from 2,119 to 2,029 ms.
  But censors beside three disks rose from 2,012 to 2,103 ms. That gain did not justify a change of what is durable. It is in the commit "Defer the record of a nullification to the term's first vote".
- **Following the claim once half of the pipeline is in use.** At a round trip of 80 ms that is the normal state, so one slow disk among seven raised the p99 from 262 to 292 ms. The claim now counts only while a finalization is late.
- **Noticing a full pipeline only at the deadline.** Room that appeared just before it left an honest leader no time. I found that by reading; no schedule had shown it.
- **The budget for hedges**, which was added meanwhile, undid much of the gain: 3.4 s with one slow disk and no term change. The backlog of a stall used up the budget on the two parties that withhold their shares.
  A session that waits for a party with a job older than 250 ms and twice the slack is now replaced beyond the budget. The tables above predate that budget. With it and this rule, four attacks that I repeated were as fast as there,
  except with one slow disk, where they took 1.7 s.
- **The checker reported a block that could be certified without its parent**, in seed 17 of the new schedules with slow disks. A voter had cast both votes and formed the child's notarization with its own, and crashed before it had sent either.
  Both votes were durable and binding, and both blocks' envelopes were in its spool, as step 2 of the safety proof needs. The checker counted only the vote inside the certificate. It now counts the parent's too, if those conditions hold.

## Cost

- The leader makes one more signature for each block, and each voter verifies 9 instead of 8. The number of messages is unchanged on fast disks.
- A party that relays sends six more messages for each block, which replace its keepalives.
- Under version 6, one faulty party can raise the timeout of the finalization by 750 ms, which it could not before. The two tests that forbid any such rise passed only because they used version 4.
  The claim also [extended the time of a censor](bugs/false-disk-claim-extends-censorship.md) that sent its blocks in advance, which is fixed.
  With fast disks and false claims, the worst attack took 296 ms against 262 ms. `TestFalseClaimsOfSlowDisksGainFaultyLeadersLittle` and `TestFalseClaimsOfSlowDisksRaiseTimeoutWithinBound` hold those limits.
