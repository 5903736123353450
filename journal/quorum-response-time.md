# A leader timeout that follows the quorum

## Problem

With every fsync at 400 ms, terms ended before they finalized a block: 15 changes in 25 s, and 40,167 misses at 2,000/s. Hosts that stop for up to a second had 78 to 84 changes.
A model's stress test found three causes. The round trip keeps the lowest sample of each interval, so it missed pauses and often one of two fsyncs. One back-off was reset by every
finalization, which discarded the timeout that had just worked. The other ended at 400 ms, and needed filters for absent and returning peers.

A first prototype took each peer's decaying peak round trip, and then the fourth-fastest peer. Changing pairs broke it: after a few seconds every peer has been paused, so every peak is high.

## The simulation first

The simulated host took no output during an fsync, so its timers were wrong exactly when disks were slow. It now queues outputs as a replica does, and each host has its own disk.
With that it showed the real figures: a median of 7 to 8 fsync times, and the storm of term changes.

All figures below are simulated, at a round trip of 30 ms, with an envelope every 10 ms and three or four seeds. "Terms" is the rise of the term in the first 8 s of the fault and in the next 17 s.

| Fault | Before: terms | p99 afterwards, ms | Now: terms | p99 afterwards, ms |
|---|---|---|---|---|
| every fsync 100 ms | 6 to 10, then 0 | 978 to 994 | 0, 0 | 848 to 874 |
| every fsync 200 ms | 6 to 11, then 4 to 12 | 2,837 to 2,928 | 0, 0 | 1,531 to 1,540 |
| every fsync 400 ms | an envelope was not signed in 20 s | | 0, 0 | 3,155 to 3,250 |
| two parties down, one disk 150 ms | 9 to 16, then 0 | 866 to 887 | 0, 0 | 844 to 861 |
| three disks 500 ms | 4 to 5, then 14 to 15 | 5,007 to 5,385 | 0, 0 | 2,976 to 3,030 |
| hosts stop for up to 1 s | 19 to 27, then 52 to 58 | 1,524 to 2,744 | 0 to 1, 0 | 1,713 to 2,229 |
| 1% of messages late | 1 to 4, then 0 to 2 | 206 to 260 | 0, 0 to 1 | 204 to 249 |
| two parties send only keepalives, one disk 150 ms | 17, then 25 to 26 | 1,748 to 1,886 | 15, then 29 to 32 | 1,614 to 1,700 |
| a paused pair follows the leader | 22 to 26, then 50 to 56 | 222 | 26, then 54 | 222 to 223 |

"Now" includes [the removed wait for the vote log](serial-fsyncs.md), which is worth about one fsync time, but not yet its overlapping fsyncs.

## What to measure

The order of the two selections matters. The quorum is taken first, at each moment, and the peak afterwards. A changing pair then never shows, because four peers always answer.

| Measurement | Result |
|---|---|
| Time until four peers have echoed this party's clock; the timeout is twice that, with a half-life of 2 s | 6 to 7 changes in 17 s at 400 ms, and 10 to 15 on starved hosts. |
| The same, three times that, and 4 s | 0 to 1 and 2 to 5. But a probe that a party had queued before its pause gave one long sample, so changing pairs doubled the timeout. At 80 ms it exceeded the least timeout without any fault. |
| Round trip plus silence, times three or four | Changing pairs are harmless. Up to 10 changes under packet loss, because the threshold had to allow for a long round trip. |
| **Silence alone: the round trip plus five times its excess over 20 ms** | Chosen. A healthy quorum is silent for at most one keepalive interval at any distance, so the threshold can be low and the factor high. |
| The same with a half-life of 2 s | Up to 3 changes under packet loss, 12 instead of 6 with the pair that sends only keepalives. |
| The same, with the latest samples of the round trip instead of their median | No better. |

Silence underestimates slow disks that are out of phase, since the first of them completes the quorum. [Overlapping fsyncs](serial-fsyncs.md) then halved it, and a real run at 100 ms had a term change at the onset,
with a worst window of 1,044 ms. So I added the rise of the latest round trip above its median. The table has the term changes of ten seeds together, and the worst p99 of 3 s.

| Disks that become slow | Silence alone | With the whole rise | With at most twice the excess silence | Silence and the own fsync |
|---|---|---|---|---|
| seven at 50 ms | 4; 683 ms | 0; 447 ms | 0; 448 ms | 0; 448 ms |
| seven at 100 ms | 9; 1,229 ms | 0; 858 ms | 0; 856 ms | 0; 856 ms |
| three at 100 ms | 34; 1,265 ms | 9; 713 ms | 34; 1,258 ms | 0; 615 ms |

The whole rise was a mistake, which I landed. The default tests passed, but 3 of 7,000 liveness schedules (seeds 23125, 25298 and 26878) left an envelope unsigned for over 2 s. Two false echoes and one stale sample of
an honest peer gave a round trip of 1 s. Every measurement counted that sample again, so the margin doubled every few milliseconds, to 2 to 5 s. Limited by the silence, it passed those schedules, but three slow disks ended terms again.

A trace showed that I had misread that case all along. The fast parties had a margin of 2.5 s. It was the three slow ones that timed out, because each heard four fast peers at once, and three suspicions are echoed.
A party's own disk is in no peer's silence. So the host now reports the duration of each fsync of the vote log, which no other party can forge, and the rise is deleted.

## A hole in the first version

I had argued that honest peers send keepalives whenever a finalization is due. But it is due at each party separately. In an idle cluster, a faulty submitter can send 2 MiB to three honest parties, and two faulty ones can acknowledge it.
The other two honest parties were silent while they fetched it, so each such envelope doubled the margin. I found that by rereading the argument, and a directed test confirmed it. A party now sends keepalives
from the moment that it holds an envelope or has three acknowledgements of it.

Another model's review found the same hole, with a margin of up to 1.57 s, and a smaller one: a faulty leader can reveal a finalization to one party first, whose heartbeat is then due one delay early.
The measurement now starts that much later unless an envelope is due. Starting later in every case gave 23 instead of 14 term changes in twelve runs of 17 s with 1% of messages late.

The earlier keepalives have a cost too. With 0.1% of messages late and two parties down, twelve such runs have 44 term changes instead of 3, at the same p99. The old back-offs had about two in each run.
My guess is that the needless silence had kept the margin higher.

The review's attack still ends honest leaders' terms, as it did before, so the count of timeouts raises the margin to 350 ms. The old back-off gave it 400 ms. Resetting the count after every term
that ends without an own timeout would be more exact, but it raised the worst p99 from 408 to 634 ms when all proposals are 100 ms late.

## The onset

A margin that is measured comes too late for the first timeout. One term change with every fsync at 200 ms costs 1.3 s, so the onset decided the worst window.

| Rule | Changes at the onset of 200 ms | p99 of the first 10 s, ms |
|---|---|---|
| none | 2 to 4 | 3,307 to 3,566 |
| the timer restarts while fewer than four peers are available | 1 | 2,675 to 3,260 |
| **no timeout during a measurement that asks for more, and a restart if it asks for more than double** | 0 | 1,857 to 2,023 |

Restarting at every rise was rejected on paper. A constant delay raises the decayed margin at every measurement, so a faulty leader would never time out.

The limit of one doubling for each measurement replaces the filters for absent peers. Without it, one outage of 0.9 s would give the next faulty leader over 4 s.

## Delays that the quorum does not show

Two faulty parties can send keepalives and no votes, so a count of timeouts is still needed. It now feeds the same margin.

| Count | All proposals 100 ms late: terms in 17 s, p99 | Two such parties and one disk at 50 ms |
|---|---|---|
| timeouts since the last finalization | 13 to 25; 582 to 655 ms | 43 to 53; 727 to 825 ms |
| **consecutive timeouts, unless the leader had worked and then stopped** | 4 to 6; 308 to 408 ms | 3 to 5; 368 to 448 ms |

Without a bound, the second count gives an honest leader's two faulty successors twice and four times its margin. So it stops at 350 ms while blocks are finalized. That bound costs term changes
when a hidden delay needs more: 29 to 32 instead of 5 to 6 with one disk at 150 ms. The p99 is lower with it, 1.6 to 1.7 s against 1.6 to 2.2 s.

## Real processes

The release `9c60989` and `761c2e4` ran alternately, three times each, on an otherwise idle machine. Each cluster had ten cores and its data in memory, and each fault lasted 25 s. The later commit also has
[fewer serial fsyncs](serial-fsyncs.md) and the parties' credits, which removed the refusals. It had no miss, and counted the whole rise instead of its own fsyncs.

| Fault | Release: worst window or misses; terms | Now: worst window; terms |
|---|---|---|
| none, 12,000/s | 181, 155, 147 ms; 0 | 155, 159, 153 ms; 0 |
| every fsync 100 ms, 12,000/s | 41,990 to 134,380 misses; 6 to 8 | 798, 806, 783 ms; 0 |
| two parties down and one disk 150 ms, 12,000/s | 125,970 to 258,700 misses; 9 to 16 | 974, 946, 984 ms; 0 |
| every fsync 200 ms, 2,000/s | 3,183, 4,082, 3,481 ms; 6 to 22 | 1,524, 1,480, 1,394 ms; 0 |
| every fsync 400 ms, 2,000/s | 25,889 to 37,675 misses; 16 to 21 | 3,313, 2,969, 3,313 ms; 0 |
| hosts stop for up to 1 s, 2,000/s | 2,797, 2,742, 2,661 ms; 71 to 77 | 2,270, 2,292, 1,994 ms; 0 to 1 |

The final rule ran on eight cores with faults of 15 s. In the table's order its worst windows were 146, 798, 918, 1,494 (three runs), 2,911 and 1,602 ms, with no miss, and one term change on the starved hosts.
It passed 14,000 liveness schedules, in which the highest latency after recovery was 1.47 s.

In the table's runs on starved hosts the median rose, from 674–709 to 709–823 ms. Replacing a stopped leader at once does help some requests.

## Cost

A faulty leader gets the margin that the quorum needs, which is no longer bounded by 400 ms. With two parties silent, the response time is that of the worst honest link, as it must be when those two are dead.
With 0.1% of messages late and two parties down, the mean leader timeout is 245 ms. The old rule had 444 ms there, after 4 to 7 false changes.

## Tests that changed

- `TestPartyWithHighMarginDoesNotCountStoppedLeader` examined the deleted list of replaced leaders, and is gone. `TestBrieflyPausedLeadersDoNotCountTowardsMargin` now asserts the margin itself.
- The two tests with false echoes allow 33 ms. With the queue of the vote log, a true sample can reach 36 ms, and one was 33.06 ms. Their fsync now takes no time, and the limit is the same.
