# Two attempts to keep empty blocks from following a step of the clocks

Both are reverted, because each lets a payout be backdated that version 5 refuses. The tests that this page names are in the commits 2ae6db87 and 63b6dc01.

## Problem

Five clocks that are ahead for a moment [halt signing until that time](bugs/core-future-block-time-halts.md). Recovery after such a block [backdated a payout](bugs/slow-clocks-backdate-payouts.md).
A review by a model proposed prevention instead: an empty block advances time only by the elapsed monotonic time, and a larger step needs an envelope that is valid at the new time.

## Options

| Option | Verdict |
|---|---|
| Count the elapsed time from the last stored block, so that a start trusts no clock. | Built in c050d74b, and reverted. See below. |
| Count it from the clock at the start of the process. | Built in 2ae6db87, and [reverted later](#why-the-second-option-was-reverted). Without a step, every block is what it was before. |
| Change only the leader, and let voters accept any earlier time. | A faulty leader could stop the ceremonies' timeouts, or follow the wrong clocks. Not built. |
| Count from the last finalized block. | A faulty leader would gain the 5 s of tolerance with each block. Not built, but `TestFaultyLeadersCannotFollowClockStep` has that attack. |
| Let only submitters and operators carry a step, and no ceremony message. | A ceremony's envelopes expire by its sender's clock. After a true correction, a ceremony on an idle log would wait for a payout, and a new cluster has none. Not built. |

## The history that rules out the first option

All parties stop for a day, and start with correct clocks. The log stays idle, so its time is a day old. Then five clocks and the submitter's step back by a day, and a payout gets that time.
Its daily limit can be spent again after the correction, and a void misses it. Version 5 refuses that payout, because its first heartbeat has the true time. `TestNoPayoutIsBackdatedAfterOutage` failed with that commit.

A suspension of the machines would give the same history under the second option, since Go's monotonic clock omits it. So the elapsed time includes the difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC`. That is tested only in simulation.

One history differs from version 5, and must, because every party sees it exactly as it sees the bug. Five clocks are slow from the start, are corrected, and on a log that has stayed idle return to their slow time together with the submitter's.
The payout then gets the slow time that the log has had all along. Version 5 gives it the same time if the clocks are not corrected in between. So no payout is earlier than the parties' clocks at their start plus the time since.

## What failed

A party that starts after a step trusts the new time, and refuses the others' empty blocks. Each row is 2,000 seeds of `TestLivenessAfterClockSteps`.

| After 2 s without a finalization | Failed seeds | Cause |
|---|--:|---|
| voters accept their clock's time | 7 | With five parties running, the one restarted party had to lead. That took up to 10 s, and raised the margins to 3 s. |
| leaders propose it too | 6 | Pauses during the wrong time let a future block in. |
| leaders propose it only if a peer's probes show a start at that time | 0 | |

## The second option on real processes

`TestWrongClocks/five-clocks-ahead` steps five replicas by an hour for 5 s under load, and signing resumes. One run of `custody dev` with one offset for all processes gave this:

| The clocks | `/readyz` | Block time minus true time | A payout |
|---|---|--:|---|
| step an hour ahead, idle | 200 | 0 s | |
| are corrected | 200 | -1 s | signed in 0.26 s |
| step two hours ahead, idle | 200 | 0 s | signed in 0.24 s, which carried the step |
| are 26 hours ahead at a restart | 200 | 26 h | |
| then step back by 23 hours | 503 | 26 h | not signed |

## Its cost

The history checker reported that the five parties had cosigned a smaller tree with a later time. Cosignatures follow the clock, as they did before, but the halt used to keep such a statement true.
A reader that relies on those times alone can take that checkpoint for a fresh one when its time comes. Banks do not: they send a challenge. Holding the cosignatures back too would make an idle log look frozen to
every bank and monitor after a true correction. So they were unchanged, and that scenario exempted the cosignatures with the wrong time from that one check.

## Why the second option was reverted

It ended the halt of the first report, and 2,000 random schedules passed. We first kept it, and then decided against it for three reasons.

- **It can backdate a payout.** The history above, with slow clocks that are corrected and step back, signs a payout with a time that five parties have seen to be old. By reading, so does a hypervisor that pauses the guests without advancing `CLOCK_BOOTTIME`.
  Every party sees those histories exactly as it sees the bug, so no variant of this rule avoids them. A halt loses nothing, while a backdated payout spends a limit twice and escapes a void.
- **It needed an exemption from a promise.** The parties had cosigned a smaller tree with a later time, which the history checker forbids.
- **Most of the halt remained:** with wrong clocks at a start, with a sender that has the same clock, and after 2 s without a finalization beside a liar.
