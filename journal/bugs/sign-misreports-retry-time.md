# `custody sign` claimed to have retried for 30 s when it had stopped at once

Status: fixed. Rank 2.

**Found by** a model that read the retries of `custody sign`.

**How it showed.** A `Retry-After` beyond `--retry-timeout` ended the run immediately, with "no answer after retrying for 30s".

**Cause.** One error served both for a timeout that had passed and for one that the next attempt would pass.

**Fix.** The second case names the elapsed time, the `Retry-After` and the option. It still stops at once, since no attempt is permitted within the timeout.

**Cost.** None.

**Test.** `TestRetryAfterBeyondTheTimeoutIsReported` failed without the fix.
