# Clients that ignore their grants stall the log

Status: open. Rank 1.

**Found by** the model that fixed [the halt under large batches](limits-full-mempools-halt-the-log.md), and by a model that tested that fix.

**How it showed.** Clients of de5420b3 send a whole batch at once. No block should be more than 2 s after the last, whatever a client sends. All runs had the parties and the clients on five shared cores, and each figure is one run.

| Load | Links | Clients of de5420b3 | Current clients |
|---|--:|---|---|
| 40 gateways with 15,000 payouts each | 100 Mbit/s | no block for 5.5, 6.7 and 2.5 s | at most 0.2 s |
| the same, with the gateways at the lowest CPU priority | 100 Mbit/s | 0.3 s, and a quiet p99 of 2.7 s | |
| 40 clients, batches of 2,000 messages of 6,000 bytes | 100 Mbit/s | 143 of 238 quiet payouts got `unavailable` | all 222 were signed within 1.3 s |
| 30 clients, batches of 1,000 messages of 16,000 bytes | 100 Mbit/s | no block for 2.5 and 2.6 s, and under 2 s twice | 0.6 s |
| 24 clients, batches of 200 such messages | 40 Mbit/s | 2.6 s | 4.1 s |
| 16 clients, batches of 100 such messages | 10 Mbit/s | all 9 s of the measurement, three times | the same, twice |

**Cause.** With ordinary payouts, the replicas lack CPU time. In the traced run all five cores were busy, the mempools held under 100 MB, and the replicas fetched about 5 MB in 30 s.
The log grew by about 10,000 entries a second throughout. But the blocks went from 12 a second to one in 2 s after about 20 s, and five terms ended.
Both traced runs also shared their cores with a simulation at the lowest priority. The second row suggests that parties with their own cores do not have this stall. We have not measured separate machines.
The credit window also rose from 4,000 to 88,000 in both rows, so many of those clients cannot have counted as beyond their grants. We did not find out why it rose.

With large messages, the links are full. The link emulator shares a link equally among its connections, so we infer that proposals, votes and fetched envelopes wait behind the clients' bytes.
Current clients do the same to a link below the recommended 100 Mbit/s. From reading, the least window and the slow start allow 3.5 MB and 180 Mbit/s of large messages, whatever the link.

**Tried.** [The design](../large-calls-and-full-mempools.md#clients-that-ignore-their-grants) lists four variants of the replica. A pause in the reads of a client beyond its grant gave 14 s instead of 9 s.
It cannot stop the bytes that fit in the sockets' buffers. It also delays that client's signing jobs and releases, which share the connection and alone return its credits.
We have not tried a limit on the rate at which a replica reads from all clients together, with small receive buffers. That needs the link's bandwidth, which a replica does not know.

**Test.** `TestReleaseClientsThatFillTheLinksDelayNoBlock` is an expected failure with the load of the fourth row. It depends on timing, and showed the bug in two of four runs. The simulation has neither CPU time nor shared links, so it cannot show this bug.
