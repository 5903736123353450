# One large batch in a stall got every waiting call refused

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** In a stall of 3 s, a valid batch of 41 MB got 429, and so did 20 single payouts.

**Cause.** The queue's growth left out only its oldest call, so a large call behind a small one counted as overload.

**Fix.** It leaves out the largest call.

**Cost.** None.

**Test.** `TestLargeCallInAStallIsNoOverload` in `internal/sdk`.

**Without the fix.** The test fails with 510 refusals.
