# Refused calls took the CPU time that a gateway needed to recover

Status: fixed. Rank 2.

**Found by** the model that [compared the admission stage with the stock server](../gateway-stock-server.md).

**How it showed.** After an outage of 10 s, a gateway that had lost a third of its CPU time served 479 of 3,000 calls a second until the load ended. Its callers timed out after 2 s, and retried.

**Cause.** Each refused HTTP/2 call returned after 1 s, so the attempts grew with the backlog. Refusing them took a quarter of the CPU time or more. Once the rest was below the offered load, the backlog grew.

**Fix.** `Retry-After` [spreads the retries](../gateway-limiter.md#pacing-the-retries) at the rate at which calls start, over at most 8 s. The backlog still needs its own CPU time, which is 10 s at half of the capacity.

**Tests.** `TestRefusalsOfALastingOverloadHaveAGrowingRetryAfter` and `TestRetriesReturnAtTheRateAtWhichStreamsStart`.
