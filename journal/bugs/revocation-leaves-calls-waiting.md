# Calls in flight at a revocation wait for 9 s, and name a false cause

Status: fixed. Rank 2.

**Found by** a model that revoked submitters under load.

**How it showed.** At 100 calls/s, 2 to 18 calls of each revoked submitter ended after 9 s with 503 and "too many submissions are open".

**Cause.** Their envelopes were ordered before the revocation, so they were not sent again and got no refusal. But no party runs a job for a revoked key. The cited failure was another envelope's.

**Fix.** Once three parties state that the key is revoked, the SDK ends its ordered envelopes with that cause. The answer stays `unavailable`: the request is logged, and a first answer of `forbidden` would suggest that it is not.

**Cost.** None measured. The later calls of a revoked submitter got their 403 two envelopes at a time, which is [another bug](revoked-submitter-slow-refusal.md).

**The first fix** missed `rotate-submitter`, as another model found: the parties call a rotated key unknown. Five such statements now end the calls too.

**Test.** `TestRevocationEndsACallThatWaitsForShares` and `TestRotationEndsACallThatWaitsForShares` in `client` timed out without their fixes.
