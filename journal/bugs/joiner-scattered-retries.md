# Scattered retries can make a needed joiner lag in its first day

Status: open. Rank 3.

**Found by** the author of [the wait for old envelopes](../resolution.md), on paper, and then reproduced in the simulation. It was not run on real processes.

**How it shows.** It takes a faulty submitter, two faulty parties and a joiner together. The two parties vote but withhold their cosignatures, so every receipt needs the joiner and no block does. The submitter retries IDs
from different chunks below the joiner's snapshot. The other parties have those chunks, and order the envelopes at once. The joiner must fetch each one, and applies no later block meanwhile.
With ten envelopes of 2,048 chunks a second on 100 Mbit/s, the p99 of another submitter is 5.4 s within 4 s. A replica takes a later snapshot after 5 s, which the simulation does not model, and the attack can then start again.

**Cause.** The wait for old envelopes covers only entries that are more than a day old. A day after its snapshot, all that a joiner lacks is that old, and the attack ends. It also ends with the backfill.

A [later review](../review-joiner.md) doubts that the attack ends after a day in a large log. The wait allows 1,000 old chunks a second, but a joiner also lacks the branches above each, and fetches them one after another.
With 64 reads at a time and a round trip of 30 ms, three dependent reads allow about 700 chunks a second, and six about 350. That is on paper only.

**Options.** None was built.

- The parties could wait for any match below the snapshot of a party that says it is a joiner. One faulty party could then limit all retries and lookups to 1,000 chunks a second, which is easier than this attack.
- They could wait only while checkpoints lag. A single block has enough envelopes for a lag of 10 s before that is noticed.
- The backfill could fetch the last day first. That shortens the exposure to the transfer of one day's entries.

**Test.** `TestScatteredRetriesBesideAJoinerKeepPromisedLatency`.
