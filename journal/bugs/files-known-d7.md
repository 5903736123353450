# `custody sign` ignored `Retry-After`

Status: fixed. Rank 2.

Found by a model that read the code, and reproduced by a model that tested payout files on real processes. After a 503 with `Retry-After: 1`, calls
followed in 0.1 s. A 429 for the gateway's policy was not retried at all.

**Cause.** The retry loop used only its own backoff, and the void check ran outside it.

**Fix.** Commit f731bf7 made the loop wait for the larger delay. The void check, with its request for the policy, now runs in that loop too.

**Cost.** A run whose gateway is gone can wait for `--retry-timeout` a second time, if it has no `--policy`.

**Test.** `TestRetriesObeyRetryAfterWithinTheTimeout`, `TestVoidCheckRetriesAnOverloadedGateway`.
