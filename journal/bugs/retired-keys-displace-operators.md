# Gateways of revoked or rotated keys displaced each other and the operators

Status: fixed. Rank 2.

**Found by** a model that read the code, and by one that tested the SDK on real processes.

**How it showed.** With 160 revoked clients, a refusal took 1.6 s at the median instead of 82 ms, and some calls got `unavailable`.
Three retired keys with 32 clients each closed an operator's connection, and each redial closed another of their own. Four of them that sent large frames closed
the connection of a large proposal.

**Cause.** Retired keys shared the 64 connections and the four slots for large frames with all unknown keys, among which the oldest is closed.

**Fix.** Each retired key keeps the 32 connections that it had while it was valid, within the [socket budget](client-stripes-stop-replicas.md). Retired keys share four slots for large frames of their own.

**Cost.** A retired key can hold about 32 MiB of a replica, which is less than before its retirement, and the further slots a few tens of MiB. More than 64 clients of keys that were never registered still displace each other.
More than four retired clients that send large frames at once still do too.

**Test.** `TestClientsOfRetiredKeysDisplaceNoConnection` and `TestLargeFramesOfRetiredKeysDisplaceNoOperator` in `internal/replica/clientapi` failed before the fix.
In the tester's script all calls now get `forbidden`, after 83 ms at the median.
