# Batches of lookups made the gateway refuse payouts

Status: fixed. Rank 2.

**Found by** a model that tested the new route [`/v1/lookups`](approval-request-call-for-each-row.md) on real processes. No release had the bug.

**How it showed.** A gateway signed 1,000 payouts/s in calls of 20. Twelve callers, whose token could only read receipts, each had a call of 15,000 IDs in progress. Payouts got `overloaded`.

**Cause.** All batches waited for one turn, and a batch of lookups held it for 7,500 permits. Eight such calls also filled the memory of the calls in progress.

**Fix.** Batches of lookups have their own turn, and their expiry does not lower the wait limit of other calls. Together they may hold a quarter of the memory, which they reclaim only from each other's stalled transfers.
Admitting them without any turn was not tried: nothing would then limit their CPU time.

The builds alternated on five CPUs that also ran the cluster, at 30 ms and 100 Mbit/s.

| Three runs each | Before | After |
|---|---|---|
| Refused payouts, of 10,020 | 2,840, 0, 620 | 0, 0, 0 |
| Their p99, s | 1.24, 1.19, 1.14 | 0.47, 0.32, 0.32 |
| Answered lookups | 32,565, 62,482, 59,324 | 51,124, 90,000, 90,000 |

In one run beside a further batch of 3,000 payouts each second, 4,500 payouts were refused before, and none after.

**Cost.** Only two calls of 15,000 IDs run at a time, and a third gets `overloaded`. By calculation, one call can return 3,500 to 4,700 messages of 16 KiB, and its further IDs get `overloaded`.
In the first run after the fix, which shared its CPUs with a compiler, two calls reached their timeout, and 8,876 of their IDs got `unavailable`.

**Tests.** `TestBatchOfLookupsDelaysOnlyOtherBatchesOfLookups`, `TestBatchesOfLookupsLeaveMemoryForPayouts` and `TestBatchOfLookupsEvictsOnlyStalledBatchesOfLookups` fail without the fix.
