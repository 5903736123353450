# The clients stay with a gateway that fails inside status 200

Status: fixed. Rank 2.

**Found by** a model that gave the Python client two real gateways.

**How it showed.** The first gateway could not reach its approval service. The client repeated a payout there for 30 s, and never tried the healthy second one.

**Cause.** The transport chose the gateway, and saw only the failures of whole calls.

**Fix.** Each request chooses the gateway of its next attempt, also after a failed result or an invalid receipt. See [the clients' retries](../client-retries.md).

**Test.** The case `failover` in `TestClientsWithFaultyGateways`.
