# One submitter's refused and repeated requests made the others' calls fail

Status: fixed. Rank 1.

**Found by** a model that measured on real processes what [the limit on pings](core-ping-flood-starves-replica.md) had left out.

**How it showed.** One submitter's 31 connections sent 20 Mbit/s of empty submissions to each party of `custody dev --rtt 30ms --bandwidth 100`. The failures took 95 Mbit/s, and half of another submitter's calls got `overloaded`.
Our first runs had only a quiet submitter, with 20 payouts/s. Its p99 stayed at 1.0 s, and under 1.9 s with any kind of request, so we nearly recorded that there was no bug.

**Cause.** A credit is returned when its submission ends, so a request that ends at once costs nothing. No rate covered those of a submitter.

**Fix.** The limiter of the pings also counts each failed submission, each repetition of an envelope, each release of no open submission, and each refused job that spent no nonce.
That is known only after the request is handled, so the next request of any of the submitter's connections waits for it.
Counting every submission and release would have been simpler, but by our estimate 32 honest clients on a fast network can exceed 5,000 of those a second.

The other submitter sent 6,000 payouts/s for 16 s, and the flood lasted for 14 s. The parties had ten cores of a shared host. Without a flood, the p99 was 0.15 s.

| Flood to each party | Refused of 96,000 calls, before | After | p99 after |
|---|---|---|---|
| empty submissions, 20 Mbit/s | 49,654, 49,200 and 40,331 | 0, 0 and 0 | 0.18, 0.15 and 0.15 s |
| empty jobs, 20 Mbit/s | 32,574, 13,464 and 29,148 | 0, 0 and 0 | 0.18, 0.15 and 0.17 s |
| small valid envelopes, each repeated for 100 ms, 50 Mbit/s | 21,915 and 51,028 | 0 and 0 | 0.20 and 0.68 s |
| wrong signatures, 50 Mbit/s | 0, with a p99 of 0.46 s | 0 | 0.39 s |
| releases, 36 Mbit/s | 0, with a p99 of 0.50 s | 0 | 0.16 s |

A first draft did not count repetitions, and still refused 9,339 calls in the third row. The first "after" of each other row is that draft's.
A second draft counted them in the submission's goroutine. The connection's reader then ran ahead of the rate, and a repetition that failed counted twice.

**Cost.** None that we could measure, in three alternating runs of 6 s. A client that floods now also slows its own submitter's other clients.

| Honest load | Before | After |
|---|---|---|
| p99 at 12,000 payouts/s from 30 clients | 192, 192 and 183 ms | 204, 191 and 192 ms |
| p99 at 12,000 payouts/s, with one replica stopped for 1.5 s of every 2 s | 202, 191 and 202 ms | 174, 189 and 213 ms |
| signed a second, of 60,000 from 8 clients | 50,049, 50,611 and 51,116 | 51,467, 51,805 and 50,473 |
| p99 of those that were signed | 1.9, 3.4 and 2.1 s | 1.7, 1.8 and 2.7 s |

**Not covered.** A request counts as one at any size, and so does its answer. We did not run large invalid frames, or repetitions of an outcome with thousands of refusals. New valid envelopes [can still fill the links](early-releases-raise-grants.md).

**Tests.** `TestRefusedAndRepeatedRequestsOfASubmitterAreLimitedByRate`, `TestRepetitionsOfAnUnorderedEnvelopeAreLimitedByRate` and `TestUnknownReleasesDelayOnlyTheirSubmitter` fail without the fix.
`TestAnsweredSubmissionsAndTheirReleasesAreNotLimitedByRate` shows that ordinary submissions take nothing from the rate.
