# Early signing jobs

## Problem

Signing began after the fifth cosignature and took a further round trip, plus the package, its check and the shares in series.
A package does not depend on the log, so all but the share can overlap with ordering. Moving the coordinator into the SDK
also replaced seven fixed coordinators with any number of submitters and gateways, so every limit needed a new basis.

## Decisions

**Two messages to the signer, not three.** The job goes on arrival and the evidence after the fifth cosignature. A third
message could have the signer verify the proof before the cosignatures exist. It was not built: in a profile at 12,000/s the
gate and the shares together were 4% of a signer's time, against 41% for checking packages and 39% for nonces.

**Jobs name a call, never an index.** Otherwise the relay would need its own access check against state that may lag, which is
how a revoked submitter could read receipts. A job with a key that is not granted yet takes the path of a lookup: it waits for
the outcome. Refusing it at once would have been wrong at a replica that is one block behind a grant.

**One goroutine for each call and job.** There are only hundreds of jobs a second, and reads of old entries
block. Job goroutines were 5% of a replica's time in the same profile.

**Nonces stay in their slot.** Workers used to copy nonces and shares into locked workspaces, which at 256 items and 128 workers
would take 3 MiB of the 8 MiB. Now a slot passes from the store to a pool to a job, and the share is computed in place. 4.5 MiB
hold 147,456 nonces. One submitter gets at least 72,000 open items, which is three sessions for each request of a 2 s stall at 12,000/s.

**Pool memory.** These were reasoned about, not measured.

| Option | Why not |
|---|---|
| dynamic thresholds, as for jobs | An idle pool never drains, so early submitters keep everything. |
| the same, evicting the largest holder | The evicted account refills to about a fifth of the others' size and then evicts another, without end. |
| equal parts, replacing pools whenever the parts shrink | A submitter that reconnects repeatedly would replace the pools of the others. |
| **max-min parts; evict only an idle pool above its part, and only when memory is short** | chosen |

**The waste rule is deleted.** It limited repeated work because seven coordinators shared a signer with no way to
tell a retry from a drain, and it throttled an honest resubmitted file. Fair time by account already confines the cost to
whoever causes it. Equal time alone would let two faulty parties take two thirds of a signer from a single submitter.
But a party only publishes about eleven checkpoints a second, so the relay also limits its jobs and new pools by rate.

## Cosignature timestamps

Cosigning only the last block of an fsync would satisfy `tlog-cosignature`, but parties batch differently, and a log key session
needs one checkpoint that all five members have. So a superseded head is dated at the moment when it was superseded. A first
version also did this for the heads of a catch-up, which is wrong after a wipe: the earlier process had seen larger trees. A
process now starts with its latest head.

Retaining heads caused a regression, which the history checker found: peers resent cosignatures on old heads, so a replica
that restarted behind formed a quorum on one and published a smaller checkpoint than before. A peer now resends its latest
cosignature first, and a process ignores those below the first that it got from that peer.

In the scenario `starve-parties`, one starved party's cosignatures were missing for about 100 blocks. A guess was that it stopped
cosigning whenever it was not caught up. Cosigning regardless did not help (worst-window p99 2,047 and 1,044 ms before, 2,007 and
1,679 ms after, at a load average above 100), so that change was dropped. The party itself seems to get its blocks late.

## Measurement

One run each on a machine with a load average of 38 on 32 cores, so the figures are noisy. `custody bench --rate 4000 --duration 6s
--retries 0.05 --conflicts 0.02 --verify-all`, 200 keys, 30 ms RTT, with the release's consensus and mempool in both.

| | p50 | p99 | CPU per signature: replicas, signers, bench |
|---|---|---|---|
| release | 226 ms | 292 ms | 1,067, 406, 239 µs |
| early jobs, the SDK's broadcast and the SDK as coordinator | 161 ms | 208 ms | 1,322, 529, 356 µs |

CPU time rose. The cause was not isolated; the old mempool still forwarded envelopes that every replica already had, and every
envelope has its own log key session.
