# One party's next signer filled the other replicas' links and memory

Status: fixed. Rank 1.

**Found by** a model that ran a faulty signer against the real programs.

**How it showed.** During a refresh, every replica admits each party's next signer key with 48 connections. A faulty party requested the ceremony feed from index 0 again and again, and got 4 MiB each time.
At 12,000 payouts/s on 100 Mbit/s, 89% were refused, also after `cancel-change`. If it did not read the feeds, a replica grew from 0.2 to 5.6 GiB.

**Cause.** The feed was written for a party's own signer: it had no rate, did not wait for its reader, and did not end with the change.

**Fix.** The feeds and messages of another party's signer run one at a time, and are charged to the transfer budget, like a pending replica's queries. Its feeds are smaller, every feed waits for its reader,
and the connection ends 3 s after the change, so that an honest signer can still read the cancellation. Its feeds also save no checkpoint, which had cost an fsync for each request.

**Measured** with the same script, on a machine with a load average over 100. No call was refused, and the worst window was 984 ms, against 167 ms without the flood. The unread feeds took a replica to 400 MiB.
An earlier run of the flood exceeded the script's 2 s. I kept only the end of its output, which had no miss after the cancellation.

**That fix was incomplete.** I had kept the 48 connections, because a party may run several signers. A second model let them collect charged feeds and read all at once: 7 of 8 runs missed 2 s, two with 12 to 14% refused.
Such a key now keeps its two newest connections. That script then had worst windows of 1,034 and 848 ms and no miss. Holding the meter until a feed is written was rejected, because a dead connection would hold it too.

**Cost.** A signer that reads through another party's replica shares the transfer rate, which is at least 4 MiB/s. More than two such signers of one party displace each other. The runbook connects each signer to its own replica.

**Test.** `TestAllConnectionsOfAnotherPartysSignerAreCharged`, `TestAnotherPartysSignerKeepsItsTwoNewestConnections`, `TestAnotherPartysSignerCausesNoWrite` and `TestFeedOfAnotherPartysSignerEndsWithItsChange`.
