# Ended connections evicted a sender of a large proposal

Status: fixed. Rank 2.

**Found by** a model that read the code, and reproduced on a replica's client server.

**How it showed.** Four anonymous connections, one after another, each sent a frame above 128 KiB. The replica then closed an older sender of a large frame, although only two were open.
`inspect --policy` polls with a new connection each time, so it could end a slow `governance submit`.

**Cause.** `limitLargeFrameSenders` counted the last four senders, whether or not they had ended.

**Fix.** It counts only open connections.

**Cost.** None: the bound on open senders is the same.

**Test.** `TestEndedConnectionsDisplaceNoSenderOfLargeFrames` in `internal/replica/clientapi` failed before the fix.
