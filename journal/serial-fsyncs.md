# Fewer fsyncs in series

## Problem

The median latency was about 165 ms plus seven fsync times. Five fsyncs were in series: the proposal beside the spool, the two votes, the vote log once more, and the block store.
Each first waited for a running one, for half an fsync time on average.

## The wait that had no purpose

A finalized block waited for all earlier records of the vote log. Only one of them matters: the party's own `finalize`, if it is in the block's certificate. A prototype removed the wait entirely.
That is unsafe, as [an earlier bug](bugs/dropped-vote-output.md) shows, and the simulation finds it at its first seed. The core now tells the host which output a block needs.
The [safety argument](../docs/design/consensus.md#waiting-for-the-disk) is confined to parties that have rejoined, so that the proof of recovery needed no change.

Counting the own vote only once it is durable, as Raft libraries do, would give the same result. It needs a new event, and changes when every certificate forms. Not built.

| Simulated median, ms | Every fsync 20 ms | 100 ms | 200 ms | 400 ms |
|---|--:|--:|--:|--:|
| the new timeout alone | 254 | 872 | 1,691 | 3,241 |
| and without that wait | 229 | 789 | 1,525 | 2,890 |

## The four that remain

| Idea | Why not |
|---|---|
| Send the proposal before its fsync. | The voters' spools take as long. A leader that crashed would also find its own vote at a peer, and count as stale. |
| Sync the `notarize` vote beside the spool. | After a crash the vote would be resent without its envelopes. |
| Cosign once the block is in the vote log and the spool. | After a power loss of all, a party would not know that the block is final, and could answer `not_found` for an acknowledged request. |
| Preallocate the vote log, so that an fsync needs no commit of the file system's journal. | Zeros after the last record hide a damaged end, which recovery relies on. |
