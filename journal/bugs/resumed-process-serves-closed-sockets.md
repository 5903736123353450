# A resumed replica served connections that were long closed

Status: fixed. Rank 2.

**Found by** the model that [traced a catch-up](../catch-up-speed.md#stale-work).

**How it showed.** After a pause of 15 s with 200 clients, a replica spent 280 ms of CPU time on handshakes, and got its first headers only after 162 ms.

**Cause.** The kernel had accepted each dial during the pause, and had kept the unread bytes of each closed connection. The process saw the end of a socket only after it had worked through them.

**Fix.** A socket that its peer has closed gets no handshake. After a pause of over 4 s, such a connection is closed unread. Both rules need Linux.

**Test.** `TestDialerThatHasLeftGetsNoHandshake` and `TestResumedProcessDiscardsOnlyClosedConnections` fail without the fix.
