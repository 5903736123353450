# Clients that replace those of a failed host wait for their connections to time out

Status: fixed. Rank 2.

**Found by** a model that tested the replicas' choice of clients on real processes.

**How it shows.** Twenty clients of a submitter become silent, and twenty others start. The first call of eight takes up to 3.7 s; with 32 and 32, up to 5.2 s. No call fails.

**Cause.** A silent connection counts towards the submitter's 32 until the idle timeout of 4 s.

**Fix.** At the limit, a connection that has been silent for 1.5 s yields to a new client, and the refusal tells that client when this can first be so ([journal](../many-connections.md#failover)).
The replicas still converge on the same clients: one that was only paused redials, and displaces the newest.

**Cost.** A replacement that starts at the moment of the failure still waits for 1.5 s, since no replica can know sooner.

**Test.** `TestClientsReplaceThoseOfAFailedHostAtTheirFirstRedial` in `internal/replica/clientapi` fails without the fix. It replaces an expected failure that demanded service with no wait at all.
