# One heartbeat that claimed a joiner made new payouts fail

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** After such a heartbeat, a gateway got 4,000 scattered retries a second. Of 800 new payouts, 350 had no receipt within 2 s, and the retries got only 260 to 450 receipts a second.

**Cause.** The parties pace scattered retries while a joiner is away. Once 16,000 of them waited in the SDK, further ones kept their credits, and new payouts waited for those.
The pacer also waited twice for each retry, in the first envelope and in its old part, and served first the envelopes whose callers had left.

**Fix.** A waiting old request never keeps credits. Beyond the bound it gets `unavailable` at once. An envelope that is mostly old gets no old part, and the pacer prefers envelopes whose callers can still be waiting.
The new payouts then had a p99 of 0.09 s. The retries got 810 receipts a second, and 550 in the last 10 s, where the pacer also serves those that the SDK has given up.

A silent joiner still counts as a joiner. Ignoring it would let a real one return to more chunks than it can fetch in time, and a liar could simply keep sending heartbeats.

**Test.** `TestExcessOfOldRequestsTakesNoCreditsFromNewOnes` and `TestOverloadedPacerServesEnvelopesWhoseCallersStillWait`.
