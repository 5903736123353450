# On a saturated link, some 429 responses lost their body

Status: fixed. Rank 2.

**Found by** a model that measured [the eviction of responses](response-eviction-livelock.md) on real processes.

**How it showed.** Over HTTP/2, a 429 was reset before its problem document, or before its status.

**Cause.** At the memory limit the gateway ends each response that has not sent 64 KiB within a second. A refusal that waits behind other responses can never show that progress.

**Fix.** Responses with status 408, 429 or 503 are not evicted while they take at most 1/64 of the limit. Further ones still are, so a caller that does not read cannot fill the memory with them.

We sent batches of 500 from 250 callers over one connection of 25 Mbit/s, to the gateway's server with a stub signer and a quarter of the memory limit.
In two runs, 42 of 196 and 32 of 181 refusals were incomplete before the fix, and none of 173 and 172 with it.
Only about 90 of 700 responses with status 200 were complete in either version, since each caller got less than the documented 64 KiB a second.

**Cost.** A caller that does not read can hold 6 MiB until the write timeout of 69 s.

**Test.** `TestDelayedRetryableErrorsAreEvictedOnlyBeyondTheirAllowance` in `internal/gateway` failed before the fix.
