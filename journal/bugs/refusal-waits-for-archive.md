# A refusal beside an old retry waits for the archive, with its whole batch

Status: fixed. Rank 2.

**Found by** a model that checked the promises on real processes, while the S3 server of all seven archives was down.

**How it showed.** A batch of 38 requests took 6.7 s, and ended as the server returned. None of its requests was old, and its new payouts were logged within 0.3 s. Three others were refused, for a frozen or an unknown key.
Another caller had retried an archived request through the same gateway 10 ms earlier. That was the only such call among the 2,321 requests of its 10 s, but the batch alone made that window's p99 miss 2 s.
In a second run, five calls without an old request waited for up to 9 s, and three of them ended with `unavailable`.

**Cause.** The SDK merges concurrent calls into one envelope, and splits that if it has an old request. The first envelope can still be ordered and log a request that the second has refused, so only its outcome decides a refusal.
It needs the archive. That the two calls shared an envelope is inferred from their times, and from this rule.

**Fix.** Returning the second envelope's refusal could be a wrong answer. Answering `unavailable` at once would be true, but would fail such a call beside working archives too, where the wait is short.
So the request waits for the first envelope for 1 s, and then gets `unavailable` alone. We had first changed only the manual, and filed the wait as deliberate.

**Test.** `TestRefusalBesideAnotherCallersOldRetryIsUnavailableEarly` requires the bound, and `TestRefusalAfterASplitWaitsForTheFirstEnvelope` still catches a false refusal.
