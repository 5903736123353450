# The Python client waits without limit for a slow response

Status: fixed. Rank 2.

**Found by** a model that relayed a response at one byte in 5 s.

**How it showed.** The future had no result after 100 s, beside a healthy second gateway.

**Cause.** The only timeout was that of the socket, which each byte restarted.

**Fix.** An attempt ends after 15 s without 64 KiB of progress, and a response may have 64 MiB. The same run now gets its receipt after 15 s. A call that gets less than 4.4 KB/s fails.

**Test.** The cases `stalled response`, `slow response` and `oversized response` in `TestClientsWithFaultyGateways`.
