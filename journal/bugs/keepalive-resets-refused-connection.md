# A keepalive could reset a refused connection

Status: fixed. Rank 2.

**Found by** `TestRefusalReachesADialerThatKeepsSending`, which failed once in six runs of the unit tests on starved cores.

**How it showed.** The dialer got `connection reset by peer` instead of the refusal, so it would have lacked the cause and the redial delay.

**Cause.** `Refuse` closes the sending direction, and then reads until the dialer closes. Keepalives are due at each full second. One that fell in this wait
could not be written, and its error ended the connection. Closing a socket with unread data resets it.

**Fix.** An error of the writer does not end a refused connection. `Refuse` does, after at most 2 s.

**Cost.** None.

**Test.** `TestRefusedConnectionOutlastsAKeepalive` fails without the fix. The first test then passed 1,500 times in a row, which took 13 s.
