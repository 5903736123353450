# Results of `unavailable` cleared a gateway's mark as stalled

Status: fixed. Rank 2. No release had the mark.

**Found by** a model that read the [fix for gateways without a quorum](clients-return-to-cut-off-gateway.md). Another model reproduced it with both clients and a scripted gateway.

**How it showed.** A gateway without a quorum failed one call, and answered a concurrent one with status 200 and `unavailable` in each result. The next refusal by the healthy gateway sent its request back there.

**Cause.** Every response with status 200 cleared the mark.

**Fix.** A response that has only errors, of which one is `unavailable`, leaves the mark as it is. It does not set it, because a working gateway gives that response to a payout whose approval service hangs.

**Cost.** None measured.

**Test.** The case `unavailable results` in `TestClientsWithFaultyGateways` fails without the fix in both languages.
