# A connection's role was set after its goroutines had started

Status: fixed. Rank 2.

**Found by** a model, after the change that keeps a paused party's store connections open. No release has the bug.

**How it showed.** The race detector reports `Conn.dialStripes`, which `Dial` wrote after `newConn` had started the goroutine that sends keepalives.

**Cause.** That change made the goroutine read the field, to tell a listener from a dialer. A dialer that it took for a listener would have kept a silent connection for one more second.

**Fix.** `newConn` takes the value.

**Cost.** None.

**Test.** `TestDialerRoleIsSetBeforeTheFirstKeepalive` runs with `-race` in CI. With the old order, it reported the race in five of five runs.
