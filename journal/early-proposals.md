# Whether early proposals pay

## Problem

The leader proposes an envelope before its acknowledgements. That needs a budget, penalties, claims of lateness and an extension of the timeout, and causes two known defects:
[a false penalty](bugs/honest-submitter-penalized.md), and, by one review's guess, part of [the delay by slow copies](bugs/false-cosignatures-prolong-lag.md). Nobody had measured the design without them.

## The variant

Commit `21ac3cc` proposes only envelopes with five acknowledgements, and deletes those mechanisms. Commit `7666b96` removes it again.

The review also wanted voters to vote without holding the envelopes, which would make the extension unnecessary. That is no longer safe: a block's version depends on whether one of its envelopes
activates new rules, which only a holder knows. So the variant's voters still fetch first.

## Results

Real processes on eight cores, with a round trip of 30 ms, in alternating runs of 13 s. The figures are the median and the worst-window p99 in ms. Neither build had the overlapping fsyncs yet, and no run had a miss.

| Case | Early proposals | Variant |
|---|---|---|
| healthy, 12,000/s, three runs | 118, 137; 116, 133; 117, 146 | 140, 169; 136, 156; 136, 152 |
| every fsync 100 ms, 12,000/s | 760, 927 | 946, 1,098 |
| two parties down and one disk at 150 ms, 12,000/s | 695, 994 | 760, 1,004 |
| every fsync 200 ms, 2,000/s | 1,422, 1,618 | 1,634, 1,936 |

The simulation has the attacks. Its figures are the p99 in ms.

| Case | Early proposals | Variant |
|---|---|---|
| healthy | 96 | 123 |
| two leaders propose nothing: onset, afterwards | 249, 97 | 249, 125 |
| two leaders are just inside the timeout | 137, 137 | 198, 164 |
| changing paused pairs | 203 to 205 | 203 to 206 |
| 1% of messages late | 204 to 249 | 251 to 294 |
| a second submitter sends only to the leader: onset, afterwards | 141, 102 | 132, 130 |
| the same with 100 KiB three times a second | 120, and one term change | 129, and none |
| two envelopes of 512 KiB with different holders, three times a second | 200, and no term change | 235, and six |

The test of slow copies was within its strict limit with the variant. So it was with an unrelated change to the timing of proposals, and neither touches the wait that causes the delay. I take both for luck of the phase.

## Decision

Early proposals stay. I had expected them to save one network delay, but they also hide the spool's fsync behind the proposal's, so they gain most when the cluster is slowest.
The variant won one case, by 9 ms at the onset of an attack. A false penalty gives one submitter the variant's latency for an hour, and the variant would give it to all for ever.
