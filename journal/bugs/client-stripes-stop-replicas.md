# Idle clients used up the replicas' file descriptors

Status: fixed. Rank 1.

**Found by** a model that tested the gateway and the SDK on real processes.

**How it showed.** Two submitters had 32 idle clients each, at a round trip of 70 ms. All replicas reached their limit of 4,096 descriptors together, and exited with 3 at their next file.
By calculation, about 1,000 clients reach the unit's limit of 65,536.

**Cause.** A connection has up to 64 stripes, and a submitter up to 32 connections. Nothing bounded their sum. The table of handshakes had 512 entries whatever the descriptor limit.

**Fix.** All submitters' sockets share a `SocketBudget` that follows the descriptor limit, and so does the table of handshakes. Stripes cannot take the budget's last quarter, and a connection that
has more of them must leave more. The listener refuses a stripe explicitly, since the dialer would otherwise make five handshakes for each.
Our first version read the limit once. The tester's script lowers it on a running replica, and all seven still exited.

**Cost.** Beyond about 250 clients with 64 stripes, or 500 with 32, later clients get fewer stripes than before, even if the earlier ones are idle. They get no more until they reconnect.
Taking a stripe back would end its connection. The refusal is a wire change in protocol version 4.

**Test.** `TestStripesLeaveSocketsForNewConnections` and `TestDialerStopsJoiningAfterARefusal` in `internal/network/transport`, and `TestSubmittersShareASocketBudgetThatExcludesNoOperator` in
`internal/replica/clientapi`, fail if the budget admits every socket. The tester's script now levels off at 1,128 of 4,096 descriptors, and at 544 of 1,024 with 32 clients, without a failed batch.
While other work saturated its four cores, its batches failed with and without the fix, far below the limit.
