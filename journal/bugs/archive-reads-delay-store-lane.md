# A peer's reads from a slow archive delay its later requests

Status: open. Rank 2.

**Found by** the author of the archive for a single wait, and by a model that reviewed it for the sum of many. It was shown in a unit test only.

**How it shows.** A party reads old data through its peers, because it has no archive or its own has failed. Each peer answers that party's requests in order, and waits for its bucket: up to 200 ms for a few records, and up to 1 s for a backfill.
Only a wait that times out pauses the later ones. So ten requests to a bucket that needs 150 ms for each delay the next request by 1.5 s, and that can be for a missing envelope or for a joiner's request IDs.
The asking party hedges to its other peers, but its old reads are spread over them too. Fresh payouts wait only while the quorum needs that party.

**Cause.** The responses on the store lane have no IDs, so they cannot overtake each other.

**Options.** None was built.

- The server could answer "pending" at once, and the requester could ask again. That replaces both timeouts and the pause. The reads of one peer then run concurrently, so they need a queue for the 8 permits, and a larger cache than 16 results.
- A limit on the share of time that a lane waits would bound the delay, but would also refuse most old reads from a healthy bucket.
- A lane of its own needs a negotiation, because the previous release does not know it.

**Test.** `TestSlowArchiveDelaysNoLaterRequestOfPeer`.
