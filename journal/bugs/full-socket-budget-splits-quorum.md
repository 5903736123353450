# With a full socket budget, a rolling restart took the quorum from running clients

Status: fixed. Rank 2. A regression of the [socket budget](client-stripes-stop-replicas.md), in no release.

**Found by** a model that tested that fix on real processes.

**How it showed.** Replicas had 1,024 descriptors, and 12 submitters 32 clients each. 223 clients were ready before a rolling restart, none for 6 to over 15 s during it, and at most 152 afterwards.

**Cause.** Each replica gave its sockets to the first connections that arrived, and so to another subset of the clients. The refused ones made a full handshake with each replica four times a second.

**Fix.** At a full budget, a replica evicts in an order that does not depend on arrival: an obsolete connection of the dialer's submitter, a retired key, and then the newest client of the submitter with the most connections.
It compares no start times between submitters, since one could then evict the others by stating early ones.
With only that change, the tester's script ended with 223 ready clients, but fell to 3 during the restart (one run).
So a client's redial delay also grows with each consecutive refusal. The script then ended with 223 ready clients in five runs. It failed in a sixth, which shared its cores with the linter and the tests, with 174 at its end.
The loss during the restart [was fixed later](redials-exceed-handshake-table.md), and the runs vary too much to show what the longer delay gains.

**Cost.** At a full budget, a new client of a submitter with few connections evicts a working one of the submitter with the most.
A client that has been refused for 20 s takes up to 2 s, instead of 250 ms, to get a connection that becomes free.
The budget itself is unchanged, so 1,024 descriptors still serve only 224 clients.

**Test.** `TestFullSocketBudgetKeepsTheSameClientsInAnyOrderOfArrival` and `TestFullSocketBudgetEvictsStaleConnectionsAndRetiredKeysFirst` in `internal/replica/clientapi`,
and `TestRefusedClientRedialsWithIncreasingDelays` in `internal/network/transport`, failed before the fix.
