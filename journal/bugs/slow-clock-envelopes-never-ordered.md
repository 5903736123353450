# The waiting envelopes of a gateway with a slow clock were never ordered

Status: fixed. Rank 2. No release had it.

**Found by** a model that tested 35cba57c on real processes.

**How it showed.** Eight gateways of de5420b3, whose clocks were 4.5 s slow, each sent 15,000 payouts around a short stall. 51,352 of the 120,000 got `unavailable`, and so did 124 of 520 single calls. A retry succeeded.

**Cause.** An envelope beyond its grant waits only for a peer [once its caller is about to leave](ignored-grants-stall-the-log.md). That time came from the envelope's expiry, so a slow clock reached it after 2.5 s instead of 7.

**First fix.** The party took the longest lifetime that it had seen on the connection for a whole one. The tester then let the clock fall behind after the first envelope, and 43,520 and 59,544 requests got `unavailable`.
It also saw that a stale envelope kept its credits and its turn, so that fresh calls behind it failed after a stall of 7.6 s.

**Fix.** An envelope is stale 7 s after its arrival, or earlier if its expiry says so even for a clock that is 5 s slow. It then leaves the overdraft and the connection's order.

**Cost.** With a correct clock, the first 5 s of a wait in the sockets no longer count.

**Test.** `TestWaitingEnvelopesOfASlowClockAreSubmitted` and `TestStaleEnvelopesDoNotDelayAFreshOne` failed without their rules. The older test's stale envelope now has 3 s of lifetime instead of 8, since 8 s can be a slow clock's new one. [Another model checked that.](../review-changed-tests.md#the-probes-the-stale-envelope-and-the-largest-batch)
