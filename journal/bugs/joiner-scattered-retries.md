# Scattered retries made a needed joiner lag

Status: fixed. Rank 3.

**Found by** the author of [the wait for old envelopes](../resolution.md), on paper, and then reproduced in the simulation. It was not run on real processes.

**How it showed.** It takes a faulty submitter, two faulty parties and a joiner together. The two parties vote but withhold their cosignatures, so every receipt needs the joiner and no block does. The submitter retries IDs
from different chunks below the joiner's snapshot. The other parties have those chunks, and order the envelopes at once. The joiner must fetch each one, and applies no later block meanwhile.
With ten envelopes of 2,048 chunks a second on 100 Mbit/s, the p99 of another submitter is 5.4 s within 4 s. A replica takes a later snapshot after 5 s, which the simulation does not model, and the attack can then start again.

**Cause.** The wait for old envelopes covered only entries that are more than a day old. A day after its snapshot, all that a joiner lacks is that old, and the attack ends. It also ends with the backfill.

A [later review](../review-joiner.md) doubts that the attack ends after a day in a large log. The wait allows 1,000 old chunks a second, but a joiner also lacks the branches above each, and fetches them one after another.
With 64 reads at a time and a round trip of 30 ms, three dependent reads allow about 700 chunks a second, and six about 350. That is on paper only.

**Fix.** An envelope is **scattered** if its matches lie in more chunks than consecutive entries for all its IDs would. It waits like an old one, but only for the parties whose last heartbeat said that they are joiners.
Any other envelope costs a joiner at most one chunk, and 87 bytes for each request. The joiner fetches one submitter's pending envelopes in order, and a finalized one at once.
The p99 in the test fell from 5.4 s to 103 ms, which is that without the attack. [The branches](../joiner-speed.md#one-request-for-chunks-and-branches) now come with their chunks.

A leader never proposes a scattered envelope early, whether or not it sees a joiner. Without that rule, one party that claimed to be a joiner only to the voters had two honest leaders replaced, and the p99 was 305 ms.
For the same reason the voters do not count the entries above their last snapshot but one, which the leader's search may not cover. A joiner fetches those at most once.

**Cost.** A faulty party can claim to be a joiner and acknowledge nothing. It then limits scattered envelopes to 1,000 chunks a second, as it can already limit old ones, and `custody status` shows its claim.
Fresh payouts, single retries and a file that is sent again in its order are not affected. A scattered envelope takes half a round trip longer in a healthy cluster.

The wait assumes 1.4 kB for a chunk. With its branches a joiner fetches about 3.4 kB at 10^8 entries, and 5 kB at ten years. Two faulty parties can raise the rate fourfold, to 110 or 160 Mbit/s, so such a log needs more than the 100 Mbit/s of the reference network. That is calculated.

**Rejected, on paper.**

| Option | Why not |
|---|---|
| Wait for any match below a joiner's snapshot. | One false claim would delay every retry, and no leader could propose an envelope with a match early. |
| Wait only while checkpoints lag, or limit the chunks that are ordered but not cosigned. | The faulty parties cosign until the joiner is far behind, and then stop. No rule can tell a joiner that will be needed from a false one. |
| A budget of chunks that all envelopes share | The leader and the voters would disagree on when it is used up. |
| Fetch the last day first. | It only shortens the exposure. |
| Apply a retry without its entry, and answer it later. | It ends the dependence for retries, but a replacement needs the entry for its verdict. |

**Test.** `TestScatteredRetriesBesideAJoinerKeepPromisedLatency`, with its earlier workload and limit; `TestFalseJoinerDelaysOnlyScatteredEnvelopes`; `TestOnlySettledChunksCountAsScattered`.
