# A revoked token signs new payouts for 30 s

Status: fixed. Rank 2.

**Found by** a model that followed up earlier finds.

**How it showed.** A caller sent only the headers of a call, and its body 20 s after the token was revoked. The payout was signed.

**Cause.** The gateway authenticated a call once, before it read the body.

**Fix.** It authenticates the call again when it admits it, and applies the token's current routes, keys, prefix and expiry. That costs one more hash for each call.

**Test.** `TestReloadAppliesToACallWhoseBodyIsArriving` in `internal/gateway`.
