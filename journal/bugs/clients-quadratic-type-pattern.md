# The Python verifier takes over a second for some valid messages

Status: fixed. Rank 2.

**Found by** a model that signed unusual opaque messages.

**How it showed.** 16 KiB of `type/` took 1.1 s to verify, and stopped every thread of the backend meanwhile. The JavaScript verifier had the same pattern.

**Cause.** The pattern that detects a payout scanned the rest of the message after each `type` that a comment could follow.

**Fix.** Both verifiers scan the rest only after the first such `type`, as Go does. A later one has a shorter rest, so the verdict is the same.

**Test.** The case `repeated type` in `TestClientsWithFaultyGateways` verifies 2.5 MiB of that text.
