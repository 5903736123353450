# Many short header fields exceeded the gateway's memory

Status: fixed. Rank 2.

**Found by** a model that tested the gateway on real processes.

**How it showed.** 64,000 stalled calls with 400 fields of one byte each took 2,936 MiB.

**Cause.** The [charge for headers](headers-escape-memory-limit.md) counted only their text, and each field takes about 75 bytes more.

**Fix.** Each field is charged 100 bytes, and the fixed charge covers 2 KiB of headers. The same run then took 1,024 MiB.

**Cost.** None for ordinary calls.

**Test.** `TestEachHeaderFieldCountsTowardsTheMemoryLimit` in `internal/gateway` failed before the fix.
