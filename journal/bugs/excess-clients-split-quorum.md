# With more than 32 clients of a submitter, a rolling restart left few of them a quorum

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** Of 100 clients, 32 were ready before a rolling restart, and 4 afterwards. Of 200, none was. That lasted although all parties were healthy.

**Cause.** Each replica kept the first 32 connections that arrived, and so another random subset of the clients. A client needs five replicas.
In the same code, 32 idle connections of a rotated key excluded the new key, because a connection's key is checked only when it sends a request.

**Fix.** A client's certificate has the time of its start as its serial number, and each replica keeps the 32 oldest clients. A connection of a rotated key yields first.
The replica warns of the excess once a minute.

**Cost.** An older client that returns displaces the newest, whose open calls end as `unavailable`. Whoever has a submitter's key can claim any start time, and so displace its other clients until the key is rotated.
A refused client still reports only that the parties are unreachable.

**Test.** `TestOldestClientsOfASubmitterAreKeptInAnyOrderOfArrival` and `TestIdleConnectionsOfARotatedKeyDoNotExcludeItsSuccessor` in `internal/replica/clientapi` failed before the fix. The tester's script now ends with 32 ready clients.
