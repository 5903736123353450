# Added clients with a slow clock evicted the working ones

Status: fixed. Rank 2. A regression of [keeping the oldest clients](excess-clients-split-quorum.md), in no release.

**Found by** a model that tested that fix on real processes.

**How it showed.** 20 clients were signing, and 20 more started on a host whose clock was an hour behind. Eight working clients lost all their connections, and the new ones could not sign.

**Cause.** A replica compared start times from different clocks, without a check of those clocks.

**Fix.** A client creates a certificate for each connection, with its current time. One that is more than `DefaultEnvelopeLifetime` behind the replica cannot sign, and ranks as the newest.
The stated start time follows a step of the client's clock, so a client whose clock is corrected does not appear older than it is.

Two other designs were rejected by reasoning, without a measurement. If a replica protected each connection that has carried an envelope, or derived the start from a stated age,
the order would depend on arrival times. Those differ between replicas, which was the cause of the earlier bug.

**Cost.** One certificate for each dial, none for a stripe. A smaller clock error, of at most 15 s, can still put a client before those that started that much earlier.
An earlier SDK states no time, and ranks as the oldest. Both matter only with more than 32 clients.

**Test.** `TestClientWithASlowClockEvictsNoConnection` and `TestClientWithASlowClockIsEvictedFirst` in `internal/replica/clientapi` failed before the fix.
`instance_test.go` in `internal/network/transport` covers what a client states.
