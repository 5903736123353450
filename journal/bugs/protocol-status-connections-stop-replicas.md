# One faulty party stops honest replicas by holding status connections

Status: fixed. Rank 1.

**Found by** a model that tested real processes.

**How it showed.** One party dialed the status lane repeatedly, and sent only keepalives. Each target ran out of descriptors, and exited with the code that forbids a restart.

**Cause.** Each lane's handler limited its own connections, and this one did so only after the first heartbeat. The signer lane, the epochs lane and every connection that waited for the replica's state had no limit either.

**Fix.** The listener counts every connection from its handshake on. A key keeps its four newest connections of a lane, or 48 of the signer lane. On the two lanes that admit any key, a connection stays in the table of handshakes until its handler admits it to a limit of its own. The epochs lane admits none, since its connections last 2 s.
A global limit would have let one party displace the others' connections.

**Test.** `TestKeyHoldsOnlyItsNewestConnectionsOfALane` and `TestConnectionOfAnyKeyCountsAsAHandshakeUntilItIsAdmitted`.
