# Keeping public readers away from signing

Idle connections blocked `/checkpoint` or used up a replica's descriptors, and three audits raised the signing p99 ninefold.
Readers could take half the cores and all of the uplink.

**Connections.** A shorter idle timeout only raises the rate at which connections must be opened. The listener now closes
the least recently used one, and gets a quarter of the descriptors. With 8,200 idle connections, `/checkpoint` answered
in 59 and 217 ms in two runs.

**Budgets.** Tiles and chains have their own bandwidth and CPU budget, so that an audit cannot starve monitors. Responses
are paced in 16 KiB writes, because a token bucket with a large burst would fill the uplink's queue in front of votes.
Thirty-two greedy readers got 19.8 Mbit/s of the 20 allowed. The cost is audit speed: three audits together read about
170,000 entries/s, where one used to read 1.6 million. By calculation, the default allows a party about 1,800 proofs a second.

Three audits added 0.23 cores to each replica, and took 1.6 cores themselves. Their effect on latency is not settled.
The only machine was saturated by other work (load average 130 to 240 on 32 cores), and also ran the auditors.
The p99 at 3,000 requests/s, in alternating runs of 8 s, rose in all six pairs:

| Auditors' priority | Without audits, ms | With three audits, ms |
|---|---|---|
| normal | 267, 629, 346 | 490, 984, 839 |
| lowest | 364, 254, 267 | 1,225, 723, 427 |

Repeat this on separate machines. If the rise remains there, lower the default of `public_bulk_mbit`.
