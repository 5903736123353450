# 1,024 new connections could end a reader's open request

Status: fixed. Rank 2.

**Found by** the model that [reviewed the speed work](../review-speed-work.md), by reading. A test of the limiter confirmed it. The rule was never released.

**How it showed.** Once the kept connections were taken, 1,024 new ones closed a reader's connection in the middle of a download, or before its first request. At `d15ddeb` that took as many as the whole limit, up to 16,384.

**Cause.** The [rule for 10,000 monitors](../ten-thousand-monitors.md) closed the oldest evictable connection, whether it was idle or not.

**Fix.** It closes that connection only if it is idle. Any other replaces the least recently used kept connection, so ending an open request again takes as many connections as the limit.

**Cost.** A flood of silent connections displaces the kept ones, as at `d15ddeb`. An idle connection can still be closed after 1,024 new ones, and its reader then reconnects. The run with 10,000 monitors was not repeated.

**Test.** `TestConnectionWithOpenRequestOutlastsLimitMinusOneNewConnections`. The test of monitors that poll in turn now marks a connection as idle after each request, as the HTTP server does.
