# A rebuilt party read archived derived keys 16 entries at a time

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** With 50,000 derived keys and 25 ms for each request to the bucket, a party with an empty disk had indexed nothing after 63 s and 2,200 requests. Without the keys it was complete in 7 s.

**Cause.** Each chunk with a key's activation stays on the disk, and the party fetched each such chunk by itself, with two requests. A peer likewise served only one of them in a response.

**Fix.** The party fetches the whole span from the first to the last kept chunk of an ID list with one ranged read. That can read up to 256 chunks for two kept ones. A peer serves consecutive kept chunks together. The same party was then complete after 18 s (one run).

**Test.** `TestKeptChunksAreFetchedAndServedTogether`.
