# Clients that replace those of a failed host wait for their connections to time out

Status: open. Rank 2.

**Found by** a model that tested the replicas' choice of clients on real processes.

**How it shows.** Twenty clients of a submitter become silent, and twenty others start. The first call of eight takes up to 3.7 s; with 32 and 32, up to 5.2 s. No call fails.

**Cause.** A silent connection counts towards the submitter's 32 until the idle timeout of 4 s.

**Options.** A replica cannot tell a failed host from a slow one any sooner. Letting a new client displace a briefly silent one would make the replicas [keep different clients](excess-clients-split-quorum.md) again. I changed nothing.

**Test.** `TestClientReplacesThoseOfAFailedHostAtOnce` in `internal/replica/clientapi` is an expected failure that depends on timing.
