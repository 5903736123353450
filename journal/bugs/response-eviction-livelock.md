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

## Many callers with smaller batches

A later tester had 102 of 232 responses truncated, with 200 callers and batches of 1,000 at 100 Mbit/s. Each caller then gets about 80 kB/s, close to the documented 64 KiB a second.
We checked whether that is a livelock too. Each row is one run of 150 or 170 s. The link is either a token bucket in the callers, or `tc htb` with an MTU of 1,500.

| Callers × batch | Protocol, link | Complete | Truncated | Receipts a second in complete responses, last 50 s |
|---|---|--:|--:|--:|
| 200 × 1,000 | HTTP/1.1, token bucket | 691 | 328 | 4,020 |
| 200 × 1,000 | HTTP/1.1, `htb` | 723 | 62 | 5,320 |
| 600 × 500 | HTTP/1.1, `htb` | 1,652 | 194 | 4,990 |
| 200 × 1,000 | HTTP/2, `htb` | 742 | 168 | 5,280 |
| 600 × 500 | HTTP/2, `htb` | 1,508 | 387 | 4,560 |

Before its first eviction the first run delivered 4,530 a second, and the second 4,810. So evictions cost at most about a tenth of the throughput, and we changed nothing: a lower threshold would let slow callers exclude others for longer.
Over HTTP/2, 81 and 404 responses with status 429 also lost their bodies, by the same rule, which is [fixed](evicted-refusal-loses-body.md).
