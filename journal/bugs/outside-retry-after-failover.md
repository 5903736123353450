# One gateway's Retry-After fails a call that the next could sign

Status: fixed. Rank 2.

**Found by** a model that compared the clients with the HTTP standard.

**How it showed.** The first gateway answered 429 with `Retry-After: 60`. The call failed at once, beside an idle second gateway.

**Cause.** The delay was applied to the request, although its next attempt went to another gateway.

**Fix.** A request keeps one earliest time for each gateway that has failed it, and goes to the gateway whose time comes first. See [the clients' retries](../client-retries.md).

**Test.** The case `failover` in `TestClientsWithFaultyGateways`.
