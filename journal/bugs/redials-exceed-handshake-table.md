# At a low descriptor limit, clients that redial together evict each other's handshakes

Status: fixed. Rank 2. A regression of the [socket budget](client-stripes-stop-replicas.md).

**Found by** a model that tested that fix on real processes. It is what remains of [another bug](full-socket-budget-splits-quorum.md).

**How it showed.** Replicas had 1,024 descriptors and 384 clients, of which 223 were ready. In five rolling restarts, the lowest number of ready clients was 223, 168, 24, 82 and 0, for up to about 9 s.
In a sixth, which shared its cores with other work, none was ready for about 18 s. The tester's run with 224 clients passed.

**Cause.** The table of handshakes has an eighth of the descriptors, here 112 entries. More simultaneous handshakes evict the oldest, whose clients redial.
From 4,224 descriptors on it has 512 entries, as before the socket budget.

**Tried.** With 512 entries, all 223 clients stayed ready in both of two runs. We did not keep that: together with the sockets of submitters, readers and peers, it exceeds 1,024 descriptors, and a replica that cannot open a file stops.

**Fix.** A replica needs 4,000 descriptors, and reserves a fixed 1,024 of them for handshakes ([journal](../many-connections.md#descriptors)). At that minimum it admits 720 clients, which can all redial together.

**Cost.** A host with a lower hard limit must raise it. Over 1,024 simultaneous handshakes still evict each other, which takes more than twice the target's 400 clients.

**Test.** `TestClientsWithinTheSocketBudgetCanRedialTogether` in `internal/network/transport`, now at the lowest limit that a replica accepts, and `TestReplicaNeedsTheMinimumLimit` in `internal/platform/descriptors`.
