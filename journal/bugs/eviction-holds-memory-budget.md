# One busy HTTP/2 connection held the lock of the gateway's memory budget

Status: fixed. Rank 2.

**Found by** a model that tested the [fix for refused uploads](refused-uploads-escape-memory-limit.md).

**How it showed.** Six HTTP/2 connections each opened 50,000 calls with oversized headers, sent no body and read their refusals slowly. The gateway took 2,818 and 2,957 MiB.

**Cause.** Ending a transfer sets a deadline, which waits for the loop of the transfer's connection. That was done under the budget's mutex, so about 135,000 handlers queued for it, none of them charged yet.
The first guess was that the [headers' size](headers-escape-memory-limit.md) explained it. The figures above are with that fix. Callers that read at once do not show the bug (1,352 MiB).

**Fix.** The deadline is set after the mutex is released. The evicted call waits for that before its next step, so its writer is never used after its handler has returned. Two runs then took 1,323 and 1,352 MiB.

**Cost.** None measured. The call that evicts another still waits for that one's connection.

**Test.** `TestEvictionDoesNotHoldTheBudgetWhileItInterruptsATransfer` in `internal/gateway` failed before the fix.
