# A proxy's JSON error makes a logged payout unsent or finally refused

Status: fixed. Rank 2.

**Found by** a model that put a reverse proxy with a short timeout before the gateway.

**How it showed.** The proxy forwarded a call, and then answered 504 with its own problem document. `custody sign` called the logged row `unsent`, and the Python client reported a final refusal.

**Cause.** The Go, Python and TypeScript clients took any `code` for the gateway's.

**Fix.** All three accept only a code that the gateway gives with that status. Anything else is `unavailable`, and status 413 is `too_large`. A code that a later gateway adds for a whole call is therefore retried, and then reported as `unavailable`.

**Test.** `TestOnlyAProblemDocumentIsDefinitive` in `internal/gateway/gatewayclient`, and three cases of `TestClientsRetry`. The case `documented errors` in `TestClientsWithFaultyGateways` sends each row of the gateway's table of errors.
