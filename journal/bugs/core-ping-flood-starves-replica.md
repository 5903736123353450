# Pings without any key took a replica's processors and its link

Status: fixed. Rank 1.

**Found by** a model that tested real processes. It left the case as a lead, and a second model measured it.

**How it showed.** Sixty connections with a random key sent 5 Mbit/s of pings to one replica. It answered each, with ten times the bytes. So about 10 Mbit/s would fill a party's link of 100 Mbit/s; that was not run.

**Cause.** No credit or rate covered a ping or a key query, nor any request of an anonymous connection. The pings on a peer's signing lane had none either.

**Fix.** Those requests get 5,000 a second for each submitter, for each retired key, and for all unknown keys together. A group's connections take turns, so an operator's proposal waits for at most 13 ms. A peer's pings use the rate of its jobs.
A limit for each connection would have let 64 connections, or a new one, multiply the rate. A refusal in place of the wait would have let anybody exclude a freeze.

| Three alternating runs, the cluster and the sender on three cores, 500 payouts/s for 8 s | Before | After |
|---|---|---|
| answers a second | 101,000 to 102,000 | 5,000 |
| their size | 52 Mbit/s | 2.6 Mbit/s |
| the replica's CPU time | 7.2, 7.1 and 7.2 s | 2.7, 2.8 and 2.9 s |
| the payouts' p99, without any miss | 87, 83 and 83 ms | 57, 66 and 64 ms |

**Cost.** None for 32 busy clients, which send 1,280 pings a second. A submitter's further requests wait behind its own excess pings.

**Not covered.** A submitter's releases, refused jobs and invalid submissions got that rate [later](refused-requests-have-no-rate.md). A key query counts as one request at any size. Keepalives get no answer.

**Tests.** `TestUnpaidRequestsAreLimitedByRate` and `TestPingsOfAPeerAreLimitedByRate` fail without the fix. `TestAnonymousPingsHardlyDelayAnOperatorAndNoSubmitter` bounds its effect on the others.
