# Idle clients took all nonce memory, and signing halted

Status: fixed. Rank 1.

**Found by** a model that tested the replicas and the signers.

**How it showed.** With 672 idle SDK clients of 21 submitters without any grant, another submitter's calls got `unavailable`, while every health check passed (3 of 3 runs). 512 clients did no harm.

**Cause.** Each pool was granted the 256 nonces of a full job, whatever its fair share, and a signer has room for 576 such pools. A slot that a busy pool freed went to an idle one. By reading, pool 4,097 would also have ended the signer's connection.

**Fix.** A pool gets only its fair share. A coordinator that lacks the nonces of a job repeats its depth, and the last 128 pools that did so may hold a full job's. The limit on pools now exceeds the connections that a replica accepts.
A larger store would exceed the default limit on locked memory. Reserving for each pool that signs would let many clients with single calls displace one another.

**Two regressions.** The first version reported a shortage only when a task or a session began. A tester got `unavailable` for up to 53 of 200 simultaneous batches, whose reservations displaced one another,
and for 8 of 8 batches that waited for restarting signers. The coordinator now repeats the report every 250 ms while a task waits.

**Cost.** If a client's share is smaller than its job, that job waits one more round trip, and 250 ms for each reservation that it loses. That takes over 200 clients, or many of one submitter beside several busy submitters.
In one to three runs of a tester on a shared machine, the slowest of 200 simultaneous batches took 2.3 to 2.5 s instead of 1.8 to 1.9 s. With 510 active clients and two parties down, the slowest call took 0.83 s instead of 0.22 s.
Nobody ran more than 672 real clients.

**Test.** `TestIdlePoolsLeaveRoomForFullJobs` and `TestClientRequestsNoncesFromSignersWithManyPools` failed without the fix. The tester's script now signs 12 of 12 batches.
