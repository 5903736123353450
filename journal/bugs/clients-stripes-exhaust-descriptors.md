# The gateway ran out of file descriptors before its connection limit

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** At a real round trip of 40 ms and a limit of 4,096 descriptors, idle connections blocked new callers and `/readyz`.

**Cause.** The SDK's parallel connections took about 300 descriptors, and the limit reserved 128.

**Fix.** It also reserves the most that seven parties can take, 448.

**Cost.** 448 fewer connections under a small limit.

**Test.** `TestConnectionLimitLeavesDescriptorsForAllStripes` in `internal/gateway`.

**Without the fix.** The test fails.
