# A new client redialed a replica of the previous release without backing off

Status: fixed. Rank 2. It was never released.

**Found by** a model that [ran a deleted test](../review-changed-tests.md) against the new code.

**How it showed.** Seven refused dials took 0.17 s, where 9c60989 needs at least 1.5 s. This was not run on real processes.

**Cause.** The client's growing delay was [replaced](../many-connections.md#failover) by a delay that the replica's refusal states. A replica of 9c60989 states none: it closes the connection before the first byte.
Gateways and SDKs may be upgraded first, so each client beyond its submitter's limit would make 4 to 40 handshakes a second at each old replica. The growing delay was there because such handshakes keep the other clients from reconnecting.

**Fix.** A connection that ends before its first byte again adds 100 ms to the next delay, from the second in a row, up to `MaxRedialDelay`. A stated delay takes precedence.

**Test.** `TestRefusedClientRedialsWithIncreasingDelays` in `internal/network/transport` is that of 9c60989, and failed without the fix.
