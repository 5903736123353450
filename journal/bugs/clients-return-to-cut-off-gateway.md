# The clients kept returning to a gateway that had no quorum

Status: fixed. Rank 2.

**Found by** a model that cut one of two real gateways off from the parties.

**How it showed.** The healthy gateway refused one call every 10 s. Each refusal stopped the Python client for 7 s, and 1,517 of 2,500 requests took over 2 s.

**Cause.** Such a gateway fails a call after 7 s, and only a failure after 8 s [marked it as stalled](../client-retries.md#stalled-gateways).

**Fix.** Every failure after the promised 2 s marks it, except `overloaded`. A threshold of 5 s alone would have marked a working gateway too, whose refusal can also take 7 s. With both marked, new requests would alternate.

**Cost.** None measured.

**Test.** The case `cut-off gateway` in `TestClientsWithFaultyGateways`.
