# Large headers of stalled calls were outside the gateway's memory limit

Status: fixed. Rank 2.

**Found by** a model that tested the [fix for refused uploads](refused-uploads-escape-memory-limit.md).

**How it showed.** Six HTTP/2 connections with the token each opened 17,000 calls with 14 kB of headers, and sent no body. The gateway took 2,543 MiB, where the manual allows 2 GiB.

**Cause.** Each call was charged 4 KiB, whatever its headers held.

**Fix.** Headers beyond 1 KiB are charged too. A caller cannot lower that charge by sending the field that the admission stage uses for a replaced header list. The same run then took 1,675 MiB.

**Cost.** Fewer calls with large headers fit at once: about 22,000 with 14 kB each.

**Test.** `TestLargeHeadersCountTowardsTheMemoryLimit` in `internal/gateway` timed out before the fix.
