# A stalled upload held sixty times the memory that it was charged

Status: fixed. Rank 1.

**Found by** a model that read the gateway's budget, and measured the peak of real processes.

**How it showed.** A body of 45 kB with 14,999 empty payouts and no end held 5.9 MB, and counted as 98 kB. One caller with a token could send thousands of them. Twelve bodies with one string of 60 MiB took a gateway to 2,209 MiB, against the documented 2,048.

**Cause.** A call reserved for its elements only at the end of the body. And the decoder's buffer is up to 2.7 times as large as the value that it has read.
Each buffer that it outgrows is garbage, which no reservation counts.

**Fix.** Before each read of the body, the call reserves for the elements that it has decoded and for the decoder's buffer. That alone left a peak of 2,268 MiB.
So while the process is near its documented memory, garbage included, a body above 32 KiB also gets `overloaded`. The [peaks](../gateway-memory.md#uploads) are in the journal of the budget.

**Cost.** A batch that does not fit is refused earlier in its upload. An admitted batch is charged as before, unless one of its values has over 32 KiB.

**Test.** `TestStalledUploadStaysWithinItsCharge` and `TestProcessAboveItsCeilingRefusesOnlyLargeBodies`.
