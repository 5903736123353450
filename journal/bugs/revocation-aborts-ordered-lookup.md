# A revocation aborts an ordered lookup

Status: not reproduced. Rank 2.

**Found by** a model that read the SDK, and suspected a wrong answer.

**Tried.** Another model read the same code, and ran nothing. The abort exists: it is the [fix for calls that waited 9 s](revocation-leaves-calls-waiting.md), and applies to a lookup as to a payout.
It gives no wrong answer. The lookup gets `unavailable` with the revocation as its cause, never `not_found`. It could not have finished, because its receipt needs a signing job, and no party runs one for a revoked key.

**Test.** `TestRevocationEndsACallThatWaitsForShares` covers the abort, with a payout.
