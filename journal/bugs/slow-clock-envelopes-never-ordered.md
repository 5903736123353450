# The waiting envelopes of a gateway with a slow clock were never ordered

Status: fixed. Rank 2. No release had it.

**Found by** a model that tested 35cba57c on real processes.

**How it showed.** Eight gateways of de5420b3, whose clocks were 4.5 s slow, each sent 15,000 payouts around a short stall. 51,352 of the 120,000 got `unavailable`, and so did 124 of 520 single calls. A retry succeeded.

**Cause.** An envelope beyond its grant waits only for a peer [once its caller is about to leave](ignored-grants-stall-the-log.md). That time came from the envelope's expiry, so a slow clock reached it after 2.5 s instead of 7.

**Fix.** The party takes the longest lifetime that it has seen on the connection for a whole one. Counting from the arrival was rejected, because it misses an envelope's wait in the sockets.

**Cost.** If a connection's first envelopes all arrive late, the party takes that for a slow clock, and may order an envelope whose caller has left.

**Test.** `TestWaitingEnvelopesOfASlowClockAreSubmitted` fails without the fix. The test of stale envelopes now first sends one with a whole lifetime, and keeps its assertions. The tester's case has no `unavailable` (one run).
