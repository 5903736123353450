# One refusal sends the clients back to a stalled gateway

Status: fixed. Rank 2.

**Found by** a model that paused the first of two real gateways, and had a proxy refuse one call to the second.

**How it showed.** After a 429 with `Retry-After: 1`, both clients reported `unavailable` at 30 s, although the second gateway could sign from second 16 on. After a lookup had got 503, a new payout took 15 s.

**Cause.** A timeout counted the same as an immediate refusal, and its backoff ended before the `Retry-After`. Any failed call also moved new requests to the next gateway, even to one that had just timed out.

**Fix.** A client [marks a gateway as stalled](../client-retries.md#stalled-gateways) if a call takes 8 s or longer to fail. New requests skip it, and retries prefer the others. A lookup that fails quickly no longer moves new requests.
If the marked gateway has recovered and the others are down, the first requests reach it up to 8 s later than before.

**Test.** The cases `refusals beside stalled gateway` and `failed lookup` in `TestClientsWithFaultyGateways`. The case `recovered gateway` checks that a request still returns to a marked gateway.
