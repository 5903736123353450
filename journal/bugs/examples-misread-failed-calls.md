# Two examples took a failed call for a payout's answer

Status: fixed. Rank 2.

**Found by** a model that read them. Another model reproduced both with scripted gateways.

**How it showed.** With a wrong path in `--gateway`, the PostgreSQL worker stored `unknown_route` as the refusal of every row. And after a retry, the backend guide's `call_gateway` printed the failed attempt's error before the receipt.

**Cause.** The worker excepted only `unauthenticated`. `curl --retry` can discard an attempt's body only if it writes to a file.

**Fix.** The worker also retries `unknown_route` and `method_not_allowed`, and the function writes to a temporary file.
The worker still stores `forbidden`, even if the token's scope caused it. A freeze has the same code, and its rows should not be sent by themselves once it ends. Clearing `refusal` sends a row again.

**Cost.** None.

**Tests.** `TestPostgresExampleAnswersRowsBehindUnavailableOnes` and `TestGuideFunctionPrintsOnlyTheLastResponse` fail without the fixes.
