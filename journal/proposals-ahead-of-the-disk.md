# Proposals ahead of the disk, and three fsyncs in series

## Problem

Two things remained after [the measured timeout](quorum-response-time.md) and [the removed fsync](serial-fsyncs.md).

- A faulty leader got the whole timeout that slow disks need. [Two in a row](bugs/faulty-leaders-beside-slow-disks.md) cost 2.8 to 3.6 s with fsyncs of 200 ms. A wider simulation showed 5.5 s for two that censor, and 2.4 s for a leader that merely stops.
- With every fsync at 200 ms, the worst window was 1,394 to 1,524 ms against a goal of 1.5 s. Four fsyncs with their waits are up to seven fsync times, so that design could meet the goal only by luck of the phase.

Both have one cause: everything that a party sent waited for its vote log. A silent leader could not be told from one with a slow disk, and the voters could not start before the leader's fsync had ended.

## Options for the timeout

| Option | Verdict |
|---|---|
| Give each step only the fsyncs that it needs. | On paper 2.4 s: an honest proposal can wait for one and a half fsyncs, twice. Not built. |
| Suspect a leader whose probes arrive without the proposal, since both wait in one queue. | It passes the test. But a faulty leader would delay its probes too, and a stopped one sends none. Not built. |
| Send a second, unordered copy of each probe. | It needs two estimates of the round trip and of the margin. Not built. |
| **Only a message with a vote that is not durable waits.** | Chosen. |

The leader's signature on a proposal was never needed for safety, since the link is authenticated. It is only the leader's own vote. So the block goes out at once without it, under a message version that earlier releases ignore.
Probes no longer wait either, so the round trip and the margin describe only the network and the hosts. Each probe states its sender's wait for the disk in its own, unused echo field, which keeps the layout.

The table has the simulated p99 in ms at a round trip of 30 ms, with fsyncs of 200 ms. Each figure is the worse of two seeds. The last column also has [prepared votes](#prepared-votes).

| Two leaders in a row | Three slow disks: before | this change alone | Seven: before | this change alone | with both |
|---|--:|--:|--:|--:|--:|
| only withhold signatures | 1,154 | 1,143 | 1,526 | 1,484 | 1,263 |
| are paused | 2,242 | 1,455 | 2,436 | 1,526 | 1,428 |
| propose nothing | 2,752 | 1,504 | 3,579 | 1,824 | 1,794 |
| censor | 3,440 | 1,528 | 5,490 | 1,824 | 1,886 |
| propose to three, and join the suspicion | 3,363 | 1,805 | 3,772 | 1,861 | 1,918 |

The onset of three to seven slow disks ended one or two terms before, and ends none now. With prepared votes and three slow disks, the last row has 2,192 ms, because the prepared votes keep the vote logs busy.
Leaders that [propose to three and stay silent](bugs/selective-proposals-beside-slow-disks.md) gain nothing.

### What went wrong on the way

- **A loop without an end.** A peer's reachability depends on the stall timeout, which now depends on the peers' reports, which I took from the reachable peers. One of 500 schedules never left `applyRules`. The reports now come from the peers that are not silent.
- **A slow party echoed too early.** Its target used to wait behind its votes. Now it ended each term before those votes had left, and one slow disk beside two parties that cast no vote gave 2,427 ms instead of 1,272 ms.
  Delaying every echo by the own disk gave 1,705 ms, but cost 0.3 to 0.5 s with seven slow disks. So a party waits only for the part of its delay that no two peers share, which gives 1,810 ms. Twice that wait gave 1,898 ms.
- **A block interval of three sync delays for each pipeline** put the censors at 2,122 ms. It is now two.
- **Fewer sync delays in the later steps.** One less ended a term with two parties down and one disk at 150 ms, for every seed.

### Cost

- The leader sends six more messages for each block, and each fsync of the vote log wakes the event loop.
- With one slow disk, a paused pair of leaders costs 1,404 ms instead of 1,238 ms, and censors 936 ms instead of 775 ms.
- A leader that is 85 ms late, or a submitter that sends only to the leader, now ends a term on slow disks as it does on fast ones. With seven disks at 100 ms that is 1,100 ms instead of 819 ms.

## Prepared votes

[Syncing the `notarize` vote beside the spool](serial-fsyncs.md#the-four-that-remain) had been rejected, because a crash would resend the vote without its envelopes. It also gained nothing while the proposal waited for an fsync.
The rule is now that a restart forgets that such a vote was cast, but not that it was signed. The [safety argument](../docs/design/consensus.md#prepared-votes) has the rest.

| Option | Verdict |
|---|---|
| Hold the whole queue of messages until the spool has synced. | The `finalize` votes would wait for the spool too, which takes back almost half of the gain. Not built. |
| Record only the block as an intent, and sign later. | A peer could then hold a vote that the vote log lacks, which is the evidence of a stale disk. Not built. |
| Overlap two fsyncs of the spool or the store. | It gains half an fsync each, and [lost on a disk with limited IOPS](serial-fsyncs.md#the-wait-for-a-running-fsync). Not built. |
| **Record the signed vote early, and cast it later.** | Chosen. It adds no fsync. |

My first version had a real hole, which the simulation found in 18 of 3,000 schedules. At the activation, a block of version 5 could be prepared while its parent of version 4 still waited for the spool. The child's vote then left
before the parent's was durable, so after a crash a block could be notarized whose parent never was. A vote is now prepared only behind its parent's.

The checker now examines each vote when it first leaves a host, also inside a certificate. Five planted bugs of this mechanism are found. On real hosts, a test cuts the power while the votes are durable and no spool has the envelope.

## Real processes

`32d878c5` and `cb22ee8c` ran `BenchmarkFaults` alternately, with faults of 20 s, beside other clusters on one machine with 32 cores. Its host was busy: the processors waited for 8 to 20% of their CPU time in the old code's runs, and for 12, 47 and 37% in the new code's.

| 2,000/s, every fsync 200 ms, five cores | Worst window, ms | p99 after the first 7 s, ms |
|---|--:|--:|
| before | 1,465; 1,480; 1,770 | 1,445; 1,438; 1,742 |
| now | 1,237; 1,586; 1,300 | 1,198; 1,361; 1,192 |

So the gain is one fsync and a quarter, as the simulation said. The other rows ran only with the new code, and had misses in the two busiest runs, without a term change.

| Fault; cores | First run | Second | Third |
|---|--:|--:|--:|
| 12,000/s, every fsync 100 ms; 9 | 730 ms | 85,968 misses | 4,213 misses |
| 12,000/s, two parties down and one disk 150 ms; 9 | 1,540 ms | 119,708 misses | 39,912 misses |
| 2,000/s, every fsync 400 ms; 4 | 3,152 ms | 5,754 misses | 2,999 ms |
| 2,000/s, hosts stop for up to 1 s; 5 | 1,828 misses | 3,121 ms | 2,609 ms |

A second series ran `d67b0d69` with ten cores at 12,000/s and six at 2,000/s. Its processors waited for 25, 10 and 11% of their CPU time. No run had a miss or a term change.

| Fault | Worst window, ms | p99 after the first 7 s, ms |
|---|--:|--:|
| every fsync 100 ms, with `32d878c5` in alternation | 4,965 refusals; 909; 814 | 788; 840; 813 |
| every fsync 100 ms | 882; 701; 688 | 871; 693; 676 |
| two parties down and one disk 150 ms | 1,408; **2,315**; **1,571** | 1,077; 945; 936 |
| every fsync 200 ms | 1,313; 1,237; 1,237 | 1,240; 1,225; 1,218 |
| every fsync 400 ms | 4,291; 3,587; 3,447 | 4,220; 2,365; 2,356 |

The row with two parties down misses its goal of 1.5 s, and once the promise. That scenario includes the kill and the restart of those parties under load. I did not find out which of them has the worst window, and did not run it with the old code.
The worst window at 400 ms is above the 3.0 to 3.3 s that another harness had measured. That was not compared in alternation either.

The simulation passed 6,000 schedules and 1,000 liveness schedules. The highest latency of those was 1.93 s, with seed 448. Its trace has no term change and no late block after the recovery, so the wait is in the signing.

## A flood by two faulty parties

An outside check had seen a p99 of 3.9 s while two faulty parties flooded the others, with all processes on four cores. I repeated that flood at a nominal 4,000 requests/s and 30 ms, three times for each size.
The 18 cores ran `d67b0d69` for one flood of 13 s, and the others `cb22ee8c` for two.

| Cores for all processes | Worst-window p99 of signing |
|--:|---|
| 4 | misses in every run |
| 7 | 2,707 ms, and misses in two runs |
| 18 | 1,173, 407 and 384 ms, with no violated rule |

Even the 18 cores were 87 to 91% busy at the peak. On two cores, each flooding proxy and the link emulator took about as much CPU time as a replica, and the profile of an honest replica had no dominant function.
The invented acknowledgements were the largest part of the flood's cost, with 14%. So the misses follow the shortage of CPU time on the shared machine, and nothing was changed. It was not run on separate machines.

## Hosts with steal time

In [a rehearsal](target-rehearsal.md) on hosts with 5 to 35% steal time, the leader changed 22 times in 131 s without a failure. I asked whether the margin decays too fast. In the simulation each host lost such a share in pauses
with a Pareto tail, from 4 ms to 1 s. The table has three seeds of 40 s each.

| Least margin | Term changes | Worst-window p99, ms |
|---|--:|--:|
| 50 ms, as it is | 5 to 6 | 301 to 416 |
| 350 ms | 1 to 3 | 448 to 460 |
| 2 s | 0 | 610 to 1,017 |

The leader's pause causes the spike, and its replacement ends it. So the margin is unchanged. The model has no queue for CPU time, and the rehearsal was not repeated with a higher margin.

## Tests that changed

- `TestMarginDecaysAfterSlowDisks` examined a margin that disks no longer raise. Its limits now apply to starved hosts, and `TestLeaderTimeoutFallsAfterSlowDisks` requires the whole rise to be gone after 3 s.
- An idle block may have 138 messages instead of 126, for the unsigned proposal and one keepalive: a vote now counts as sent only after its fsync.
- The checker no longer counts a `notarize` vote of version 5 as cast just because a crashed host's vote log has it.
