# The leader's timer

## Problem

The worst window with two faulty parties was 581 ms at a round trip of 30 ms, in the scenario `alternate`, where the same two parties lead again and again
and propose nothing. The simulation showed why. The slowest request of four such rounds took 368, 418, 568 and 869 ms, because each round doubled the margin
that the next one used. Even the first round spent 190 of its 368 ms in two full timeouts.

## Changes, each on top of the last

"Simulated" is the slowest request in the last of four rounds, in virtual time. "Real" is the worst-window p99 of `alternate` with `-fault-duration 7s`, at 12,000/s and 30 ms,
on one otherwise idle machine with 32 cores and scalar arithmetic. Each real figure is one run.

| Change | Simulated, 30 / 80 ms | Real |
|---|---|---|
| the release | not simulated | 654 ms |
| The leader proposes ready envelopes by digest, and a backlog in small blocks (`7f19b75`). | 869 / 1,293 ms | 531, 531 ms |
| The margin rises only after three different leaders were replaced. | 369 / 793 ms | 575, 547 ms; see "A feedback loop" |
| The vote, the notarization and the finalization each have their own deadline. | 306 / 631 ms | 298, 298, 281 ms |

The steps help against a leader that proposes nothing, censors or withholds an envelope. The best attack is now to propose to exactly three honest parties: two suspicions are too few to
be echoed, so the term ends at the second step. The new scenario `propose-to-three` does that. It took 326 ms at 30 ms, 339 ms with packet loss, and 767 ms at 80 ms.

At 80 ms `alternate` took 856 ms, which misses the target of 800. About 60 ms of that is a later change: the margin is at least one round trip. With 50 ms, an honest leader learns
of a fifth acknowledgement up to 40 ms after a voter, and a submitter could use that to replace it at will. Another 100 ms is the SDK's hedge against the faulty parties' withheld shares,
which starts only once the block is final.

## Keeping an honest leader

A margin that rises later settles later. The table gives the rise of the term from second 5 to second 20, for six or eight seeds of the simulation.

| Rule | 1% of messages late | fsyncs of 100 to 200 ms | hosts descheduled half of the time, loopback |
|---|---|---|---|
| the release | 0 to 5 | 0 to 4 | 1 to 8 |
| three different leaders, then 100, 200 and 400 ms; steps | 0 to 7 | 8 to 32 | 1 to 9 |
| also terms without a finalization count; the round trip is a median | 2 to 6 | 0 to 7 | 2 to 8 |
| 200 and then 400 ms | 0 to 3 | 0 to 3 | 0 to 5 |
| a party also counts a change for which only others timed out | 0 to 2 | 0 to 2 | 0 to 1 |
| not while more than two peers are silent or have just returned | 0 to 4 | 1 to 5 | 0 |
| without the feedback loop below (the present rule) | 0 to 4 | 0 to 3 | 0 to 1 |

The test that allows a rise of three passed on the release only by its seed, and still depends on it.

The rule on absent peers came from seven machines on which a random pair was paused every 0.3 to 1 s. Each change of pair stalled a running leader, so the margin stayed at 200 to 400 ms. With emulated packets the rule gave a worst
window of 839 ms against 882 ms without it, and on a busy machine 946 against 823 ms (one run each), so its gain is within the noise. It doubles the term changes of that schedule, and keeps the margin at 50 ms.

**A feedback loop.** Without the steps, the real runs were far slower than the simulation predicted. A trace showed margins of 200 ms with no honest leader at fault. `alternate` pauses
the honest leaders to bring the faulty ones back. Each of those counted its own replacement when it woke, which raised its margin, and with the longer timeout it took the next paused leader for a running one.
The runs with steps had escaped only because their pauses were shorter. A party now counts itself only after its own timeout, and the limit on the leader's silence has no back-off.

After that fix only a machine with a load average near 200 was available, of which 16 cores had priority. There `alternate` took 371, 386, 398 and 1,618 ms, and 379 ms without the steps.
The longest stall, which noise affects less, was 187 to 198 ms in the first three, and 286 ms without the steps. The run with 1,618 ms was not traced.

Real overload still counts, for a minute. Creating 2,000 keys on a saturated machine replaced three leaders, and the faulty ones then had 200 and 400 ms.

A leader's own replacement does not count towards its margin. So two faulty leaders need two false timeouts of honest ones, not one, before they get more than 50 ms.

## A submitter alone

| Attack | Option | Verdict |
|---|---|---|
| It omits the leader. | Give the leader time to fetch what it has not acknowledged. | Rejected: a faulty leader then acknowledges nothing. |
| | The leader fetches at once. | Not enough by itself: 2 MiB take longer than the margin. |
| | **The leader proposes the digest.** | Chosen. It needs the size and `not_after`, which three equal acknowledgements prove. |
| It omits the voters. | Never propose before five acknowledgements. | Rejected: one more delay for every request. |
| | Extend the timeout while a proposed envelope is fetched. | Rejected: each faulty leader gains a round trip. |
| | **A repeated offence is penalized for a minute.** | Chosen. An envelope of some hundred KiB can still end a term, twice in two minutes. [A later review](review-rejoin.md) found ways around that limit. |

## Rejected

- **A margin from the jitter of the peers.** Two faulty parties can make the estimate that of the worst honest link, and so get the largest margin on a lossy network. Not built.
- **Skipping a successor that failed last time.** It does nothing for the first attack, which is the worst window. A silent successor was already skipped. Not built.
- **A shorter timeout for a silent leader.** The release had one. With the steps it mattered only at the highest margin, and at 100 ms it kept replacing descheduled leaders. Removed.
- **No steps once the margin has risen.** No fewer term changes in the simulation.

## late-in-every-role

It failed because the product was right. The faulty submitter's envelopes reach the voters only by a fetch, which uses up the slack that a late leader lives on, so the leader was replaced
within a second. The late leader now delays only the proposals whose envelopes were all broadcast, and the submitter first gets itself penalized through a follower. The checks are the same.

## CPU for each block

Nothing simple was found. A party verifies eight votes for a block, and each is needed for a certificate that it may have to show. The two fsyncs of the vote log could be one only if the `finalize` waited for
the next proposal, which adds a block interval to every request. The pruning of held blocks, which visited 256 entries for each block, now runs for every sixteenth.
