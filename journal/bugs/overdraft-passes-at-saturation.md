# Envelopes beyond a grant passed when their own client became saturated

Status: fixed. Rank 2.

**Found by** a test in CI on a busy machine.

**How it showed.** A party passed 8 envelopes of a client that ignored its grant to the mempool, where 7 were expected.

**Cause.** To count the other saturated clients, it subtracted the client's present state from a count that was up to 10 ms old. When the client became saturated, the result was 0 for that time.

**Fix.** Both values are now those of the latest division.

**Cost.** None.

**Test.** `TestOverdraftYieldsWhileItsOwnClientBecomesSaturated`.
