# Retries ended the responses that other callers were reading

Status: fixed. Rank 2.

**Found by** a model that tested the gateway on real processes.

**How it showed.** Fourteen callers sent batches of 15,000 over one link of 100 Mbit/s, and retried as documented. In 60 s, 1 response was complete and 27 were truncated. 97c0637 had the bug too.

**Cause.** At the memory limit a new upload ended the oldest transfer, whatever its progress. That was the response nearest to its end, and its caller's retry ended the next.

**Fix.** Each 64 KiB renews a transfer's age. That alone gave 5 complete responses and 35 truncated ones, because a blocked write resumes only after a third of the socket's buffer has drained. With `TCP_NOTSENT_LOWAT` too, 18 were complete and none truncated, with either protocol.
A second tester then excluded other batches with 12 responses that shared 25 Mbit/s, and so could never end. A renewal now needs 70% of the rate at which the call's memory would be sent within the write timeout (`TestResponseThatIsTooSlowToFinishIsEvicted`). The full rate truncated 18 of 25 responses at 50 Mbit/s. Slower callers still end each other's responses.
Slow batches can now hold their memory, so the last sixteenth of the limit is kept for small calls.

**Cost.** Large calls get 429 at 360 MiB instead of 384.

**Test.** `TestTransferThatMakesProgressIsNotEvicted` and `TestLargeCallsLeaveMemoryForSmallOnes` in `internal/gateway` failed before the fix. The tests of stalled callers now wait for a real second without progress, where they had backdated the transfer.
