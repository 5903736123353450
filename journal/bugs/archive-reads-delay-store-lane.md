# A peer's reads from a slow archive delayed its later requests

Status: fixed. Rank 2.

**Found by** the author of the archive for a single wait, and by a model that reviewed it for the sum of many. It was shown in a unit test only.

**How it showed.** A party reads old data through its peers, because it has no archive or its own has failed. Each peer answers that party's requests in order, and waits for its bucket: up to 200 ms for a few records, and up to 1 s for a backfill.
Only a wait that times out pauses the later ones. So ten requests to a bucket that needs 150 ms for each delay the next request by 1.5 s, and that can be for a missing envelope or for a joiner's request IDs.
The asking party hedges to its other peers, but its old reads are spread over them too. Fresh payouts wait only while the quorum needs that party.

**Cause.** The responses on the store lane have no IDs, so they cannot overtake each other.

**Fix.** The lane never waits for a bucket. The server starts a background read and sets `is_pending`, and the requester repeats the request after a quarter of its age, between 2 and 50 ms. That replaces both timeouts and the pause.

- Each requester has 16 small or 4 bulk reads, running or cached, and all share 16 permits. At that limit the answer is "pending" without a read. An uncollected result cannot be evicted for 250 ms.
- A pending peer counts as one with an open request. So it is hedged, and a liar gains no more than by silence. Only a request that may use an archive accepts the flag.
- The previous release ignores the flag and sees an empty response, as from its own peers. The cached result answers its next attempt.

Two options were not built. A limit on the lane's waiting time would refuse most old reads from a healthy bucket, and a separate lane needs a negotiation with the previous release.

**Measured** with a temporary test: one process, the real lane on loopback, and six peers that had deleted 2,047 blocks and about 120,000 entries. Each bucket call had a fixed delay, and a read makes two.
A new store backfilled, and then 64 workers fetched 128 single blocks beside a request for a local block every 10 ms. These are the ranges of four alternating runs on an overloaded machine.

| Delay of a call | Backfill before | After | 128 blocks before | After | Slowest local request before | After |
|--:|--:|--:|--:|--:|--:|--:|
| 0 ms | 1.2–1.8 s | 1.5–3.8 s | 0.02–0.08 s | 0.21–0.33 s | 0–20 ms | 1–10 ms |
| 15 ms | 1.8–2.8 s | 2.2–3.8 s | 0.54–1.00 s | 0.42–0.66 s | 101–312 ms | 2–20 ms |
| 75 ms | 5.0–7.2 s | 5.7–6.8 s | 0.03–0.94 s | 1.27–1.48 s | 1–758 ms | 3–14 ms |

The first two pairs shared their cores with cluster tests, and had the slowest backfills after the change: twice as long without a delay. In the last two pairs the backfill took between 9% less and 27% more time.
The 128 blocks could come from results that the backfill had cached, which probably explains the old run of 0.03 s.

**Cost.** An archive read needs at least one more round trip, which loopback does not show. Scattered blocks are slower, because each counts as a bulk read.
If every bucket that has a record hangs, a fetch now ends at its timeout of at most 20 s, and not after the first empty responses.

**Tests.** `TestSlowArchiveDelaysNoLaterRequestOfPeer`, `TestPendingResponseIsNotAbsence` and `TestEndlessPendingResponsesAreHedged`.
