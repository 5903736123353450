# One client's redial evicted another, healthy client

Status: fixed. Rank 2. A regression of [keeping the oldest clients](excess-clients-split-quorum.md), in no release.

**Found by** a model that tested that fix on real processes.

**How it showed.** A submitter had 32 clients, and a proxy reset the connections of one while the replicas kept their ends. The newest client lost all seven connections, and its calls took 4.5 to 4.9 s.

**Cause.** A replica counted the stale connection as a client until `idleTimeout`, and evicted the newest client for the redial.

**Fix.** A client's certificates carry a random instance ID. At the limit, a replica first closes a connection whose instance has a later one.
The start time is no such ID: two clients can have the same, and would then evict each other without end.

**Cost.** None. An earlier SDK states no ID, so its stale connections still count.

**Test.** `TestStaleConnectionIsEvictedBeforeAnotherClient` in `internal/replica/clientapi` failed before the fix.
